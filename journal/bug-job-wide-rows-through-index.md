# An update job failed on wide rows that it found through an index

- **Found by:** a model tester of statements.
- **Symptom:** `limit_exceeded` for 1,200 rows of 300 KB.
- **Cause:** The prefetch decoded and kept all 1,024 rows of a chunk.
- **Fix:** A prefetch decodes rows only while half of the memory limit is free.
- **Cost:** None.
- **Test:** `a_job_updates_wide_rows_that_it_finds_through_an_index` in `crates/zograph/tests/database/queries/large_jobs.rs`.
