# A guess about an unavailable base let `on_conflict` discard an update

- **Found by** a reviewer of the merge fixes, from the code. After nine criss-cross rounds that each resolved an unrelated conflict,
  `on_conflict=target` discarded changes of an owner's rows that only the source had made. Likewise, an edge
  that the bases had resolved in opposite ways was dropped without a conflict. The last release refused these merges or got them right.
- **Cause:** a row whose base is unavailable counted as certainly changed on both sides, in the merge of the bases and in the merge itself.
  The owner conflict that followed was left to `on_conflict`. An edge never counted as dangling if it or its node had no base.
- **Fix:** an owner conflict is certain only if the rows with a base make it so. If a conflict of the bases is only possible, their
  differences in that unit or reference are unknown instead of ambiguous.
- **Cost:** such a merge is refused until the owner and each listed row have a resolution with their key. A possible conflict of the
  bases reads their changes to edge and owned tables once more.
- **Tests:** `schema_merges/several_bases.rs`: `possible_owner_conflict_of_the_bases_is_not_left_to_on_conflict`,
  `resolution_of_a_row_without_a_base_does_not_leave_its_owner_to_on_conflict`, `edge_whose_node_has_no_base_is_not_decided_silently`.
