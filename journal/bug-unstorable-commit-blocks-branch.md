# One commit that the store could not hold blocked its branch

**Found by** a model tester of the core, with a full disk under a directory store.

**How it showed.** After a commit of 3.5 MB with 2 MiB free, every later commit, status call and `gc` answered 504 until the server restarted.

**Cause.** Every later record needs the intent of the large one, whose put was repeated without end. A committer gave its epoch up only if
swaps failed, and a lone server has no peer to take over.

**Fix.** It also gives up once a batch has been unpublished for 30 s, when all its requests have timed out. The next epoch starts without it.

That left later commits waiting for 30 s, as a second tester showed. So once two puts of a batch have got 507 or `ENOSPC`, the committer makes the role vacant before that batch, and
then refuses the largest requests of that batch with `unavailable`. No claim of a vacant role looks for intents, so the refusal is final. Later requests go to the next epoch.

A third tester found that the first form of this ended about 100 epochs in 30 s. It refused the whole batch, and only as an attempt, so a sender that had met the end of an epoch repeated the
commit for 22 s. The refusal of a commit is now a decision, since its evaluation has looked for its write ID. If no record of the batch exceeds 32 KiB, the fault may be one server's:
that server [avoids the role](bug-committer-without-reads-keeps-role.md), and refuses the batch only if it gets the role back nevertheless.
Those records are looked for in every batch of a failed put. Judging the first alone took a small batch that an intent had repeated for such a fault, and 121 of 600 small commits failed.

**Cost.** Each such commit ends an epoch. On a full store, a small commit ends one epoch for each candidate for the role before it is refused.

**What remains.** With a store that reports the lack of space in another way, commits wait for the 30 s.

**Test.** `a_commit_that_the_store_cannot_hold_does_not_block_later_ones`, `a_commit_that_finds_no_space_is_refused_and_delays_later_ones_briefly`, and `full_store.rs` of the commit tests.
