# A merge accepted a resolution and did not apply it

- **Found by** a model tester of merges. `on_conflict` replaced an owner that had its own resolution, an edge was dropped
  although its side won, and a resolution under the old name of a renamed table had no effect.
- **Cause:** a dangling edge looked up only the owner that its node has in the source, and then overwrote any earlier decision.
  When no option was left it dropped the edge. Rules for tables were checked against both names and looked up by one.
- **Fix:** rules have a scope (row, table, default), and a narrower rule is never overridden. If two resolutions need one unit
  from both sides, only their rows are replaced. What still cannot be applied is listed as a conflict, also the resolution of a
  row whose owner comes from the other side. A rule for a table holds under both names.
- **Cost:** a merge with conflicting owners and resolutions for owned rows reads its rows once more.
- **Tests:** `schema_merges/owners.rs`: `dangling_edge_does_not_override_the_resolution_of_an_owner`,
  `edges_whose_resolutions_need_one_owner_from_both_sides_are_kept`, `resolution_of_a_row_against_its_owner_is_refused`,
  `resolution_applies_under_either_name_of_a_renamed_table`.
