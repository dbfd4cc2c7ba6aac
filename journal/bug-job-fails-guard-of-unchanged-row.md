# An update job made `unchanged_since` fail for a row that it had not changed

- **Found by:** a review of the documented spurious conflicts.
- **Symptom:** A commit changed a row so that a running job no longer matched it. After the job, a guard with that commit's version failed.
- **Cause:** The committer cannot remove a row from the job's runs, so it writes the current value above them, with the job's version.
- **Fix:** It also writes a marker with the row's real version to tree 19. A guard uses a marker that has the version of its row.
  Rewriting the runs without those rows would leave the rows that change during that rewrite.
- **Cost:** One more lookup for a failing guard, and one stored marker for each such row, which is never deleted. Earlier releases ignore the tree.
- **Test:** `a_row_that_no_longer_matches_a_job_stays_unchanged_for_guards` in `queries/large_jobs.rs`.
  The simulator's checker no longer accepts this conflict.
