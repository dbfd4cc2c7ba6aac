# A guard misses a column that an earlier release restored

- **Found by:** A model tester of upgrades.
- **Symptom:** `unchanged_since` held for a row that had got a value back by a restore of `88436a9`, so a guarded upsert erased the value.
- **Cause:** That build wrote no `restored-column/` row.
- **Fix:** If a column's name was released after the row's last write, the row has a value in it, and no record tells how it came back, it counts as restored by the table's last schema change. Renames now leave a record (`renamed-column/`) to be told apart.
- **Cost:** A guard fails needlessly for such a row if an earlier release has renamed a column to a released name, and the table's definition has changed since the guard's version.
- **Test:** `test_guard_fails_if_earlier_release_restored_a_value_of_its_row`, `unchanged_since_holds_for_a_column_that_was_renamed_back_earlier`.
