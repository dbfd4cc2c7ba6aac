# Processes that loaded a busy branch bypassed its pacing

**Found by.** The simulator, when an earlier workload of a test of this pacing was restored.

**Symptom.** 300 processes that loaded a branch at once made 19,733 gets in 2 s, against a bound of 6,500.

**Cause.** The committer admits a load without pacing if it can send the log from its memory. Without staged intents, a reader can see
a swap before the committer learns of it, so the answer lacked the last batch. The reader then discarded the answer, and read the whole
log from the store.

**Fix.** It keeps the answer, and reads only the remainder.

**Cost.** None.

**Test.** `processes_that_all_load_a_busy_branch_are_paced_and_the_excess_is_refused`.
