# The simulator's model omitted a replaced table from the merge of several bases

- **Found by:** the simulator, seed 16839 at `f343524`.
- **Symptom:** One merge base had dropped and created `Note`, and the other had written to the old table. The target had the old table and
  had dropped the new one; the source had only the new one. With `on_conflict: source` the product had no `Note`, and the model kept the old one.
- **Cause:** The model was wrong. By the manual, what one base dropped and another changed stays in the base, so the source's drop of the old
  table is a conflict, which the source wins. The target's drop of the unchanged new table also applies. The model had one table for each name
  in a base, so it took the old table for an addition of the target, and would have accepted a merge that silently undid the drop.
- **Fix:** A merged base keeps such a table in `shadowed_tables`. The model still computes one outcome for a merge whose bases are available.
- **Test:** `table_that_one_merge_base_replaced_and_another_changed_conflicts_with_its_drop`.
