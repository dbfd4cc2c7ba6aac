# Concurrent CREATE INDEX IF NOT EXISTS statements failed

- **Found by:** a model tester of statements.
- **Symptom:** `conflict` for 24 of 69 statements.
- **Cause:** The job added the index to its snapshot without testing whether another had published it since the first try.
- **Fix:** If it is present, the job commits the statement as it is.
- **Cost:** None.
- **Test:** `concurrent_conditional_index_builds_all_succeed` in `crates/zograph/tests/database/queries/large_jobs.rs`.
