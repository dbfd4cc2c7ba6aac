# An update job deleted rows that its WHERE did not match

- **Found by:** a model tester of statements.
- **Symptom:** With a subquery on the same table in a key or index condition, a job also deleted rows that other clients had
  inserted meanwhile.
- **Cause:** The test for a row-local statement looked for subqueries in filters, but the planner had moved the equality into the
  access. The commit then evaluated the subquery on a table of only the changed rows.
- **Fix:** The conditions of the access are checked too.
- **Cost:** Such a statement starts over after a concurrent commit to its table, as documented.
- **Test:** `a_job_with_a_subquery_in_an_index_condition_is_not_row_local` in
  `crates/zograph/tests/database/queries/update_jobs.rs`.
