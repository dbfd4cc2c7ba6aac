# A merge job counted equal rows as updated

- **Found by:** a model developer of merges.
- **Symptom:** A job that rewrote a table for a new index reported every row in `counts.updated`.
- **Cause:** Only the committer's own writes were compared with the target's rows.
- **Fix:** The job counts the rows that it writes unchanged, and marks each, so that a row which the committer merges again counts once.
- **Test:** `job_that_rewrites_a_table_counts_no_identical_rows` in `crates/zograph/tests/database/schema_merges/busy_targets.rs`.
