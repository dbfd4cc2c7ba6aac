# The simulator's model kept a column that a merge rightly dropped

- **Found by:** the simulator, with seed 4082236 of commit 88436a9. The fault was in the model, and the product was right.
- **Symptom:** Both branches added a column `score`, and merges made the two one. `main` dropped it, and the fork restored a version from before
  those merges. The next merge of `main` dropped the fork's column, and the model expected it to stay.
- **Why the product is right:** Both merge bases have the fork's column, and a restore keeps a column's identity. So the source dropped a column of
  the base, whose values the target had not changed.
- **Cause:** The model matched a base's column to the sides by its own ID, and not by the IDs of the columns that it had been merged with.
  Since neither side still had that alias, the fork's column looked like an addition.
- **Fix:** `complete_renames` also matches a base's column by its aliases.
- **Test:** `a_drop_of_two_unified_columns_applies_to_a_side_that_has_restored_one` in `crates/zograph-sim/tests/sim/merges.rs` is that history in
  11 commits. On 88436a9 the model rejects it in the same way.
