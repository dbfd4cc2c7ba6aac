# Opposite resolutions under both names of a renamed table were accepted

- **Found by:** a model reviewer of merges.
- **Symptom:** The resolution under the old name was ignored.
- **Cause:** The rule of one name was copied to the other only if that had none.
- **Fix:** Two rules that differ are refused as `invalid_request`, with both names.
- **Test:** `opposite_resolutions_under_both_names_of_a_table_are_refused` in `crates/zograph/tests/database/schema_merges/owners.rs`.
