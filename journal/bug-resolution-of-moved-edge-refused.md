# A merge asked for a resolution that the request already had

- **Found by:** A random model check of merges; a model tester reduced it.
- **Symptom:** One side deleted a file with its symbol and an edge, and the other moved that edge to another file. With resolutions for both files and
  the edge, the merge still asked for one for the files.
- **Cause:** The [rule for an edge's own conflict](bug-edge-resolution-replaces-unnamed-unit.md) did not count an owner as named if its resolution took the other side.
- **Fix:** If the edge is dropped, any resolution with the owner's key names it. An opposed one keeps its unit, without that edge.
- **Cost:** None.
- **Test:** `resolution_of_a_moved_dangling_edge_drops_it_from_the_unit_that_wins`.
- **The other direction:** If the edge's resolution keeps it, the merge is rightly refused. The refusal now names the resolution that it
  contradicts (`refusal_of_a_moved_dangling_edge_asks_for_no_resolution_that_it_has`).
