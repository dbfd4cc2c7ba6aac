# After or during a partial merge, an edge table has no base

- **Found by:** A model tester of partial merges.
- **Symptom:** A partial merge restored edges that were deleted meanwhile from a table that it omitted. A later full merge did not bring the drop of an omitted edge table.
- **Cause:** The combined base removed each edge table whose node table it lacked, to be a valid schema. That table then counted as added.
- **Fix:** A table's base depends only on its own ancestors. A diff takes the names of missing endpoints and owners from the base of the table that refers to them.
- **Cost:** None.
- **Test:** `commit_to_an_omitted_edge_table_survives_a_running_merge_of_its_new_node_table`, `drop_of_an_omitted_edge_table_remains_after_a_partial_merge_of_its_node_table`.
