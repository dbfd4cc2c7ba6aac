# One commit that the store could not hold blocked its branch

**Found by** a model tester of the core, with a full disk under a directory store.

**How it showed.** After a commit of 3.5 MB with 2 MiB free, every later commit, status call and `gc` answered 504 until the server restarted.

**Cause.** Every later record needs the intent of the large one, whose put was repeated without end. A committer gave its epoch up only if
swaps failed, and a lone server has no peer to take over.

**Fix.** It also gives up once a batch has been unpublished for 30 s, when all its requests have timed out. The next epoch starts without it.

**What remains.** Commits through that server wait until then.

**Test.** `a_commit_that_the_store_cannot_hold_does_not_block_later_ones`.
