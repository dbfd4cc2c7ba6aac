# The MATCH of an update job read the job's writes

- **Found by:** a model tester of queries.
- **Symptom:** A job committed values that its own `SET` had written to a node reached by a hop. Separately, a job with a long
  list variable took quadratic time.
- **Cause:** The reader and the writer of a job share entities. The writer's prefetch cached a written row in such an entity. To
  avoid that elsewhere, the writer copied every value of every row, lists included.
- **Fix:** An entity's cached row is never one that a job may have written. Such rows go to a second cache that only the writer
  consults (`execute/changes.rs`), so nothing is copied.
- **Cost:** An entity is 16 bytes larger.
- **Test:** `the_match_of_a_job_does_not_read_its_writes`, `a_job_does_not_copy_its_lists_for_each_row` in
  `crates/zograph/tests/database/queries/update_jobs.rs`.
  Without the fix, the second does not fail an assertion; it was still running after 60 s.
