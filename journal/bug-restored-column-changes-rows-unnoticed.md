# A dropped column returns, and loads and guards do not notice

- **Found by:** Model testers of branches and of imports.
- **Symptom:** A restore that undid a `drop_column` brought values back without writing a key. `unchanged_since` held for such a row, and a running load or large SCIP import then erased the values.
- **Cause:** Guards and loads looked only at the versions of keys. A restore leaves a tree alone if no commit has written it, and the load took the returned column for a new, empty one.
- **Fix:** Every schema write, so also a revert or a merge, records a returned column in the catalog (`restored-column/`). A load of that table fails with `conflict`, and a guard fails if its row has a value in the column. Failing the guard of every row was tried first; an existing test of a row without a value refused that.
- **Cost:** One more kind of catalog row, which earlier releases ignore. For a restore by an earlier release, see [that bug](bug-guard-misses-unrecorded-restore.md).
- **Test:** `load::serial_orders`: `a_load_fails_if_a_dropped_column_returns`, `unchanged_since_fails_after_a_dropped_column_returns`, `a_large_import_fails_if_a_column_returns_or_is_replaced`.
