# A merge missed an owner conflict after a column was brought back

- **Found by** a model tester of branches. Two databases that read the same merged differently.
- **Cause:** changed units were selected by comparing bytes, and the values of a dropped column stay in those.
- **Fix:** in a table that the merge rewrites, every row of both sides is compared by value.
- **Cost:** one more scan of an owned table that is rewritten.
- **Tests:** `schema_merges/owners.rs`: `restored_column_changes_the_rows_of_their_owner`.
