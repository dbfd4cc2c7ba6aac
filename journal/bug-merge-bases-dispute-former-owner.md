# A renamed owner conflicted after crosswise merges that had no conflict

- **Found by** a reviewer of the merge fixes, from the code. One branch moved a row to a new owner and deleted the old one. After both
  branches had merged each other, the deletion of that row was an `owner` conflict, and `on_conflict=target` discarded it. No release had this.
- **Cause:** the search for references that dangle between the merge bases checked the row's owners in both bases, so it found the
  deleted one missing.
- **Fix:** it checks the owner that the row has in the merge of the bases, and both only if that row is ambiguous.
- **Tests:** `schema_merges/several_bases.rs`: `deleted_former_owner_of_a_moved_row_is_no_conflict_of_the_bases`.
