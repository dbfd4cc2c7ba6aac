# A row-local backfill failed on a busy table

- **Found by:** a model tester of queries, and a model tester of statements.
- **Symptom:** `conflict` if a `WITH` of constants came first, the row had an alias, or an index condition had a list
  comprehension.
- **Cause:** The scan had to be the first operator, and its conditions could read no variable, not even their own.
- **Fix:** Repeatable projections and filters may precede the scan, and aliases of the row are tracked.
- **Cost:** None.
- **Test:** `a_row_local_job_with_constants_or_aliases_lands_on_a_busy_table` in
  `crates/zograph/tests/database/queries/update_jobs.rs`.
