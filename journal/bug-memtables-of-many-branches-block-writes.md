# The memtables of many branches blocked all writes

**Found by** a model tester of the commit protocol. With 400 clients that each committed 100 KB a second to their own
branch, every write got 429 after 7 s, for as long as they retried.

**Cause.** Writes are refused by the sum of all memtables, but a checkpoint needed 1 MiB in one branch. No branch
reached that, and the refused writes kept the committers from becoming idle.

**Fix.** While the sum exceeds its share of the budget, a branch is due at the mean size of the process's branches, if
that is below 1 MiB. Some branch always has that size, and refusals start only at twice the share.

**Cost.** More and smaller checkpoints while memory is short.

**Tests.** `memory::small_memtables_of_many_branches_do_not_block_writes`.
