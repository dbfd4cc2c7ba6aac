# The resolution of an edge deleted a row that no conflict named

- **Found by:** an independent property test of merges.
- **Symptom:** One side changed an edge. The other deleted its node, and added a row to that node's owner. The resolution of the edge's conflict, the
  only one listed, also deleted the added row.
- **Cause:** That resolution was used again for the dangling edge that it caused, whose conflict names the owner and so was never listed.
- **Fix:** With `on_conflict=fail`, such an edge is listed as dangling until a resolution names the owner.
- **Cost:** One more resolution in that case.
- **Test:** `resolution_of_the_own_conflict_of_an_edge_replaces_no_unnamed_unit` in `crates/zograph/tests/database/schema_merges/owners.rs`.
