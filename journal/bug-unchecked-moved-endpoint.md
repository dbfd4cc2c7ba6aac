# A moved committer or replica was trusted without a check

**Found by** model testers of stores and endpoints.

**How it showed.** After the committer's endpoint had moved to a copy, a server whose own gets took 1.5 s acknowledged a commit that only the copy had. So did any server if
the endpoint moved between the two puts of a commit, or to a copy that was under 250 ms old. After a replica's endpoint had moved, other servers gave stale reads for 10 s.

**Cause.** The [check](bug-redirected-committer.md) covered only the first commit after a pause, and passed if it had no answer in 1 s. Reads had only the comparison every 10 s,
also those that asked the committer for the head.

**Fix.** A check needs the head from a second process's store, and waits for it.

- After the first commit that follows a pause of 250 ms, a sender reads the head before it passes the reply on. The early look for the intent, which missed a move between the two puts, is gone.
  For the first 0.5 s of an epoch on an active branch, the epoch's first head is enough, and the sender reads it while it waits.
- A replica says whether its head has advanced within 250 ms. If not, the sender compares the answer with a head that it reads at the same time. If that is later, the replica must
  find it in its own store. A committer whose head is not advancing leaves the read of the head to its caller.
- A server whose store has not answered for 1 s asks a third process, a *witness*, so it still forwards requests. Frequent reads share the gets of one witness too.

**Failed attempts.**

- A get after every reply, which is exact. It added about 40 ms to the slowest commit of a failover, and broke the limits of up to three fault tests in each of five builds. Probing the head meanwhile,
  sharing a check between close replies, and exempting the start of an epoch were not enough.
- With one witness for each check, two servers without the store asked each other, as a tester found. A check now asks the further replicas too
  (`two_senders_without_the_store_get_the_outcomes_of_their_writes`).
- Without witnesses, a server that had lost its store answered no write, and 40 servers made 6,490 gets for 4,000 reads of an idle branch, against a limit of 800.

The new schedules showed three older weaknesses. Requests that an outage had lost held the permits of head reads, a successor without the store began a load that blocked its reads after
the outage, and late puts outlived the deletion of a failed flush. A permit now ends after 1 s, a successor first reads the head, and the deletion is repeated.

**What remained** of commits is [fixed](bug-busy-committer-on-copy.md) by a get after every reply. That entry has the open cases.

**Cost.** One get's latency for a forwarded write after a pause, and one more get or call for a forwarded read of a quiet branch. If only the committer still has the store,
other servers [refuse writes](bug-sender-without-store-loses-outcomes.md).

**Tests.** `moved_endpoints.rs` of the format tests, and `test_commit_is_not_lost_if_committer_is_redirected_before_swap`.
