# `unchanged_since` fails after the drop of another table

- **Found by:** A model tester of guards.
- **Symptom:** A guard on a row of an empty table failed, although no commit had written that table.
- **Cause:** A table without rows has no tree, and the branch keeps one version for all the trees that it has removed.
- **Fix:** A commit that removes a tree writes a catalog row (`empty-table/`) for each table without one, with the version up to which that table may have lost rows. The guard uses the row only if it has the version of the removal. An adopting merge writes its rows to the settings instead, since the rows of an adopted catalog describe its source. A version for each removed tree would have changed the format of checkpoints.
- **Cost:** One small catalog row for each empty table in such a commit; earlier releases ignore it.
- **Open:** The guard still fails if its version precedes a removal by an earlier release. That release stored the same trees whether or not the empty table lost rows in the same commit, so passing the guard could accept a stale write. Only a replay of the log could tell, which a guard cannot wait for. A retry with the present version succeeds.
- **Test:** `load::serial_orders::unchanged_since_holds_for_an_empty_table_while_other_tables_lose_their_rows`, and `..._after_an_adopting_merge`.
- **Expected to fail:** `test_guard_of_empty_table_holds_after_drop_by_earlier_release` shows what remains.
