# Two counts of a merge differed from those of the same merge alone

- **Found by:** a fuzzer that repeats each concurrent write on a fork. It saw each difference once, and its seeds do not reproduce them.
  Both causes below were found by reading the code, and then reproduced. They match the symptoms, but may not be the cases that it saw.
- **`resolved_conflict_count` was too low.** The source adds an edge, and the target has deleted one endpoint, so `on_conflict=target` drops the edge.
  A commit then deletes the other endpoint during the merge. The plan guarded only the first endpoint. It now guards both, for every edge that a resolution replaces.
- **`counts.updated` was too low for an adopting merge.** It compared old and new rows under the new definition. If the merge brought back a dropped
  column, the old row still held that value and looked equal. A contended merge stops adopting, so the count depended on timing. Restores had the same fault.
- **Tests:** `a_merge_counts_the_second_endpoint_that_a_dropped_edge_loses_meanwhile`, `rows_whose_dropped_column_returns_count_as_updated_with_or_without_adoption`.
