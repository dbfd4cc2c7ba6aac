# A write query read one key at a time beyond 32 MiB

- **Found by:** the developers, who listed it in the journal, and a model tester of progress under load.
- **Symptom:** A `MERGE` of 4,000 rows of 16 KB timed out on a cold server.
- **Cause:** A clause was prefetched once, and the prefetcher keeps 32 MiB.
- **Fix:** The clause is prefetched and applied in rounds that fit.
- **Cost:** None.
- **Test:** `a_write_prefetches_more_rows_than_one_window_holds` in `crates/zograph/tests/database/queries/large_jobs.rs`.
