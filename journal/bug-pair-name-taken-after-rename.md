# An endpoint pair could not be added after a rename

- **Found by:** a model developer of queries.
- **Symptom:** After `M` was renamed and another `M` created, `ALTER TABLE R ADD FROM N TO M` was a `conflict`.
- **Cause:** The table of the earlier pair keeps the name `R(N->M)`.
- **Fix:** The new table gets the first free name of `R(N->M#2)`, `R(N->M#3)` and so on.
- **Test:** `a_pair_can_be_added_for_a_new_table_with_the_former_name_of_another` in `crates/zograph-query/tests/query/schema.rs`.
