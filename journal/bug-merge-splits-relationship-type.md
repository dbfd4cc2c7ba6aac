# A merge gave the endpoint pairs of one type different definitions

- **Found by** a model tester of merges. An overruled drop kept only the changed pair, and a new pair missed a swap or a rename
  of columns.
- **Cause:** drops conflicted table by table. Pairs were compared by column names, and a second new pair counted as a sibling
  that had not changed.
- **Fix:** a drop that conflicts in one pair conflicts in all. Columns that shared a name on their side must share one in the
  result, and a new pair is compared with the pairs of the base.
- **Tests:** `schema_merges/relationship_types.rs`.
