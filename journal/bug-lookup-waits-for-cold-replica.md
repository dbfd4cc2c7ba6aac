# A lookup waited for a replica that was cold, or on which it hung

**Found by** the simulator's `committer-exit`, and a review of the tests that replicas had changed.

**How it showed.** After the committer's graceful exit, lookups took up to 550 ms with four of eight seeds. A read that hung on a replica failed after 22 s.

**Cause.** The standby becomes the committer, and a cold member gets half of the reads at once. A read went to a second replica only if the first ignored a probe.

**Fix.** A lookup in the latest version also goes to a second replica after 0.2 s, or four times that replica's last latency. If that one is contended, has refused a read or has no recent answer, the delay is 2 s.
Queries and scans are not repeated, since they may compute for 20 s.

**Failed attempt.** A replica that has yet to load the branch redirects its reads. One of three seeds still took 488 ms, because of the cold cache.

**Cost.** One more call for a late lookup. On a quiet branch, a lookup that takes over 2 s makes the spare load the branch.

**Tests.** `a_lookup_that_hangs_on_the_replica_of_a_quiet_branch_goes_to_the_spare`, `the_keys_of_a_busy_branch_keep_their_replicas_until_a_lookup_hangs`, `graceful_exit_delays_no_read_for_long`.
