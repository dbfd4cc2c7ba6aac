# A server without the member list failed every read

**Found by** a model tester of load and faults.

**How it showed.** A new server that could not get `cluster/members` committed, but its reads got `store_denied`, or `unavailable` after 22 s.

**Cause.** `forward_read` returned the error of the list, which is only a hint.

**Fix.** A task loads the list. The reads of a branch wait for it during the first 2 s, and then run in their own process until it arrives.

**Cost.** A new server whose first get takes over 2 s loads the branch itself.

**Test.** `a_server_that_cannot_get_the_member_list_reads_locally`.
