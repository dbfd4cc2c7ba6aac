# A compaction kept the expired rows of a result that shared a file with a table

**Found by** a model tester of branches and collections.

**How it showed.** On a fork, a returned value stayed in a fragment file after any number of compactions and collections.

**Cause.** A checkpoint packs all small trees into one file. The erasure rewrote only the system trees of that file.

**Fix.** It rewrites the small own runs of all trees. A file whose results an earlier release has already rewritten is freed by the next erasure on
that branch.

**Cost.** A compaction that erases a result also rewrites the branch's small runs.

**Test.** `compaction_of_a_fork_frees_the_file_that_a_result_shares_with_a_table`.
