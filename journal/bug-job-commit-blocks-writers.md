# The commit of an update job blocked the writers of its table

- **Found by:** a model tester of progress under load, and a model tester of statements.
- **Symptom:** Writers waited up to 3.2 s. After a deletion of 1,500 rows of 900 KB, an update job or an index build was
  `throttled` for 120 s and failed.
- **Cause:** The committer ran the statement again on up to 100,000 changed rows while it reserved the table. It also read all
  their old values at once, which its size limit did not count.
- **Fix:** The commit handles 5,000 rows, and counts their old values. With more, the job catches up by itself, in batches of
  bounded size, and stores the result as further runs. The limit doubles from the second failure on.
- **Cost:** The payloads with which update and index jobs commit have new fields, so such a job can fail while its server and the
  committer run different releases.
- **Test:** `a_job_catches_up_by_itself_with_more_rows_than_its_commit_may_handle`,
  `rounds_of_catching_up_keep_the_counts_and_the_indexes_exact`, `jobs_land_after_a_deletion_of_wide_rows` in
  `crates/zograph/tests/database/queries/large_jobs.rs`.
  Only the first fails without the fix. The fault with wide rows was shown only on real processes, with 1,500 rows of 900 KB.
