# The simulator's model counted the node of a dropped edge as resolved

- **Found by:** The simulator (`--topology partial`, seeds 930291 and 1023263).
- **Symptom:** Two branches had each inserted one account. A third merged both, and then its deletion by one of them, which dropped the other's links. In a later merge of two bases, whose merge has the account, `on_conflict=source` restored it. The model kept it deleted.
- **Verdict:** The model was wrong. On real servers, the earlier merge lists only the link as a conflict. So the side differs from the merged bases in the account only through merges, which the manual counts as a conflict of the bases. Without `on_conflict`, the later merge is refused with that account.
- **Cause:** The model took every row in which the results of `source` and `target` differ for resolved. The other resolution would have restored the account.
- **Fix:** The model's merge lists what it has resolved: conflicting rows and definitions, dropped links and restored accounts. It still predicts one result. The manual now says which row counts for a dangling edge; it did not mention restored nodes.
- **Tests:** `a_dropped_link_is_no_resolution_of_its_account` fails with the earlier model, and `a_dropped_dangling_edge_is_no_resolution_of_its_node` has the same history without it. Both are scripted, because later changes of the schedule have moved the first seed off it. `seeds_that_found_a_fault_of_the_model_pass` has the second.
