# Deleting a node deleted the edges of another table's node

- **Found by:** a model tester of statements.
- **Symptom:** With `FROM N TO N, FROM M TO N, OWNED BY N VIA FROM`, deleting the `N` with key 1 deleted the edges of the `M` with
  key 1.
- **Cause:** The declaration was copied to every pair of the relationship type.
- **Fix:** If the owner is the node at one end of some pair, only pairs with that table at that end get it. A pair that
  is added later inherits an owner at one end only from a pair with the same table there, or if that is the owners' table.
- **Cost:** Existing tables keep their declaration, since one table may be given such an owner on purpose. Repeating `ALTER TABLE
  R OWNED BY N VIA FROM` corrects them.
- **Test:** `an_endpoint_owns_only_the_pairs_that_have_its_table_at_that_end` and
  `a_new_pair_inherits_the_owner_of_an_end_only_with_the_same_table_at_that_end` in `crates/zograph-query/tests/query/deletions.rs`.
