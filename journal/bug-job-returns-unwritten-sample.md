# An update job returned rows that it had not written

- **Found by:** a model tester of queries.
- **Symptom:** `WHERE rand() < 0.007 SET ... RETURN` returned a row although its first sample was empty.
- **Cause:** The refusal of `rand()` ran only for a chunk with rows.
- **Fix:** It also runs at the end of each pass.
- **Cost:** None.
- **Test:** `a_job_refuses_a_random_sample_before_its_result_even_if_that_is_empty` in
  `crates/zograph/tests/database/queries/update_jobs.rs`.
