# With an unavailable base, an owner conflicted in one direction only

- **Found by:** a model tester of merges, as a `resolved_conflict_count` that differed by direction.
- **Symptom:** One side moved a row without a base to another owner. That owner was a conflict only if this side was the source.
- **Cause:** Such a row counted as changed by both sides for each of its owners, but a merge examines only the owners that the row has
  on the applied side or in a base.
- **Fix:** A side may have changed a unit only if the row has that owner on this side or in a base. That is also when the unit is examined.
- **Test:** `new_owner_of_a_row_without_a_base_conflicts_in_neither_direction` in `schema_merges/several_bases.rs`.
