# The `tables` and `counts` of a merge described its writes, not its changes

- **Found by** model testers of branches and of histories. An adopting merge omitted a table whose rows it discarded, a
  rewritten table counted every row, and a job named a table whose change a concurrent commit had made.
- **Cause:** both came from the rows written over the kept side's files.
- **Fix:** each merged row is compared with the target's by value. An adopting merge reads the source's changes of each table until one changes the target.
- **Cost and limits:** an adopting merge names a table whose
  changes it discards only because the target wins their unit.
- **Tests:** `schema_merges/busy_targets.rs`: `adopting_merge_names_a_table_whose_rows_it_discards`, `adopting_merge_does_not_name_an_unchanged_table`,
  `rewritten_rows_with_equal_values_are_no_changes`, `job_does_not_name_a_table_whose_change_a_concurrent_commit_has_made`.
