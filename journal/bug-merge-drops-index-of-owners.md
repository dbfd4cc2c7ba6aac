# A merge left an owned table without the index of its owners

- **Found by** a model tester of merges. The opposite merge failed without a list of conflicts.
- **Cause:** the index was checked only against the kept side's schema.
- **Fix:** the merge of the schemas reports a conflict. A table that lacks the index on both sides still merges.
- **Tests:** `schema_merges/owners.rs`: `new_owner_conflicts_with_the_drop_of_its_index`.
