# Writes that waited for a lease throttled the writes of other tables

**Found by** a model tester of load and faults.

**How it showed.** While a few hundred writes waited for a job and were sent again each second, the branch refused 80% of unrelated commits.

**Cause.** Their copies counted as overload, and shortened the queue to 64 units. The waiting writes filled that, so no sender had credit.

**Fix.** A copy of a write that waits for a lease or a reservation is no evidence of overload. Up to 1,024 units of such small writes leave the queue while
they wait, and their senders' credits grow by as much.

**What remains.** Further writes that wait for a plain reservation count as queued, which bounds their memory.

**Cost.** The committer holds up to 1,024 more units of small writes.

**Tests.** `resent_writes_that_wait_for_a_lease_do_not_throttle_other_writes`, `requests_that_wait_for_a_reservation_leave_a_short_queue_to_the_others`.
