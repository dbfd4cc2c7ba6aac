# A moved row won against its deletion without a conflict

- **Found by** a model tester of merges. `on_conflict=target` brought back a row that the target had deleted.
- **Cause:** a conflict of the row's owner in the merge base took the row out of the three-way merge, although neither side had
  it under that owner.
- **Fix:** only the owners that the row has on the two sides count.
- **Tests:** `schema_merges/owners.rs`: `moved_row_conflicts_with_its_deletion_although_its_old_owner_conflicts`.
