# A load stored null for a column that two restores brought back

- **Found by:** A model that reviewed [loads beside restores](bug-load-conflicts-with-restore-that-removes-column.md). `88436a9` has the fault too.
- **Symptom:** A column was dropped while a load ran. A restore of a version before the column existed, and one of a version with it, followed.
  The load succeeded, and a row that it had patched in between lacked its loaded value.
- **Cause:** The load relied on the schema's record of the drop to notice the column's return, and the first restore erased that record.
- **Fix:** The plan records every column that is missing when it catches up, and the load fails with `conflict` if one returns.
- **Cost:** None beyond that conflict, which the manual states.
- **Test:** `load_loses_no_value_of_a_dropped_column_that_two_restores_bring_back`.
