# A heartbeat followed the end of its job

**Found by** the test suite, after collections had begun to take longer.

**How it showed.** One intent of `main` was left after a collection.

**Cause.** A heartbeat was sent while the job's close was in flight. Its refusal was a record after the sweep, and the put of that record was hedged.

**Fix.** A job sends no heartbeat in the first interval of its close. The duplicate of any later intent is still left to the next collection.

**Cost.** None.

**Test.** `a_fork_that_merges_after_each_compaction_retains_at_most_two_copies`.
