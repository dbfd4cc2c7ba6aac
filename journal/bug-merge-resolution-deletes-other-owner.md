# The resolution of one owner deleted another that no conflict had named

- **Found by** a model tester of merges. A new file with an edge into the resolved file vanished with all its rows. The manual
  described this.
- **Cause:** the resolution of the node's owner decided the dangling edge, and the edge's unit then came whole from that side.
- **Fix:** with `on_conflict=fail` the edge is listed, and its message names both owners. With another `on_conflict`, only the
  edge goes.
- **Cost:** such a merge needs one more round of resolutions.
- **Tests:** `schema_merges/owners.rs`: `resolution_of_one_owner_deletes_no_rows_of_another`.
