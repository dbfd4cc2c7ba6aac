# An index build never landed beside large commits

- **Found by:** the developers, who listed it in the manual, and a model tester of progress under load.
- **Symptom:** `conflict` after 32 rounds, beside commits of 6,000 rows.
- **Cause:** Its commit handled at most 5,000 changed rows, fewer than one such commit has.
- **Fix:** The limit doubles from the second failure on, up to a size that follows from the memory for writes.
- **Cost:** On such a table, writers wait for a larger final commit.
- **Test:** `an_index_build_lands_beside_large_commits` in `crates/zograph/tests/database/queries/large_jobs.rs`.
