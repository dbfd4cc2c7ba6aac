# An adopting merge names a table in which it changes no row (open)

- **Found by:** a model tester of the core.
- **Symptom:** A branch merges over 1,000 changes, and the source has also written a table whose result equals the target's. `tables` names that table. The rows are right.
- **Cause:** An adopting merge reads only the target's changes, so `select_kept_side` lists every table that the source may have changed.
- **Not fixed:** It would have to read the source's changes of each table until one differs from the target. That was not tried.
- **Test, expected to fail:** `adopting_merge_does_not_name_an_unchanged_table`.
