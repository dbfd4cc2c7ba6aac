# A merge of two bases read each row twice for every merge of its target

- **Found by:** A tester of the core, under load with small caches.
- **Symptom:** After 60 merges and compactions of the target, a merge of 4,000 rows took 17.7 s and 24,708 store requests. The last release took 0.7 s and 532.
- **Cause:** The [verification of two bases](bug-merge-depends-on-order-of-bases.md) read each row before and after every run of own commits, also if the side had not written it since.
- **Fix:** It skips the runs of the side's own branch that follow the row's version, unless they changed the table's definition or a restore or adoption lies in between. That merge now takes 2.1 s and 1,197 requests with a dev build.
- **What remains:** The versions around those runs are still opened, and a row is still read in the runs of other branches that the side has merged. The run under load was not repeated.
- **Test:** `a_merge_reads_no_row_in_the_versions_that_follow_its_last_write`.
