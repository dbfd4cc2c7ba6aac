# A large SCIP import erases values of `Symbol`

- **Found by:** A model tester of imports.
- **Symptom:** A symbol that another commit created and annotated during a large import lost the values of its added columns.
- **Cause:** The import chose the missing symbols at its base version, and then wrote them as upserts.
- **Fix:** They are reconciled like created endpoints: the import writes the concurrent row again, or its own if that row has been deleted.
- **Cost:** The committer reads the recently changed keys of `Symbol`.
- **Test:** `load::serial_orders::a_large_import_keeps_the_values_of_added_columns`, and `load::scip_history::a_large_import_keeps_the_added_columns_that_are_set_at_any_time`.
