# A moved committer or replica was trusted without a check

**Found by** model testers of stores and endpoints.

**How it showed.** After the committer's endpoint had moved to a copy, a server whose own gets took 1.5 s acknowledged a commit that only the copy had. So did any server if
the endpoint moved between the two puts of a commit, or to a copy that was under 250 ms old. After a replica's endpoint had moved, other servers gave stale reads for 10 s.

**Cause.** The [check](bug-redirected-committer.md) covered only the first commit after a pause, and passed if it had no answer in 1 s. Reads had only the comparison every 10 s,
also those that asked the committer for the head.

**Fix.** An answer needs the head from a second process's store.

- A sender reads the head after every decided reply, and waits for that read. The tracking of pauses and the early check are gone.
- A replica says whether its head has advanced within 250 ms. If not, the sender compares the answer with a head that it reads at the same time. If that is later, the replica must
  find it in its own store. A committer whose head is not advancing leaves the read of the head to its caller.
- A server whose store has not answered for 1 s asks a third process, a *witness*, so it still forwards requests. Frequent reads share the gets of one witness too.

**Failed attempts.** Without witnesses, a server that had lost its store answered no write, and 40 servers made 6,490 gets for 4,000 reads of an idle branch, against a limit of 800.
The check also added about 40 ms to the slowest commit of a failover, which broke two limits; probing the head meanwhile was not enough.
So for the first 0.5 s of an epoch on an active branch, a reply needs only the epoch's first head, which the sender reads while it waits.
 The new schedules showed three older weaknesses:
requests that an outage had lost held the permits of head reads, a successor without the store began a load that blocked its reads after the outage, and late puts outlived
the deletion of a failed flush. A permit now ends after 1 s, a successor first reads the head, and the deletion is repeated. More frequent hedges did not help, for lack of budget.

**What remains.**

- In a cluster of hundreds, a reply shares the check of one that arrived within the spacing below, at most 250 ms. A copy that follows the head that closely can take the commits of that time.
  Waiting for the next get raised the p99 of commits on 800 simulated servers above its limit.
- The copy is made, and the endpoint moves, within the first 0.5 s of such an epoch.
- The witness has moved too. A commit is then lost only if the sender's store is also silent for 1 s, and reads are stale for at most 1 s.
- The head of the copy keeps advancing, because it is replicated or written to. Reads are then stale until the comparison every 10 s. A get for every read would exceed the store's rate for one key.
- A sender whose own endpoint has moved commits one write in the original, and answers `outcome_unknown`. No read before the commit can tell an up-to-date copy from its original.
  A put by the sender and a get by the committer before every commit could; that was not built.

**Cost.** One get of the head for each forwarded write, shared by the writes of one sender, and one more for a forwarded read of a quiet branch. The gets of a sender are at least
the number of members times 0.33 ms apart, so that all stay within 3,000 a second.

**Tests.** `moved_endpoints.rs` of the format tests, and `test_commit_is_not_lost_if_committer_is_redirected_before_swap`.
