# The simulator's model ignored an index in which the orders of three bases differ

- **Found by:** The simulator (`--topology chain`, seed 1017137).
- **Symptom:** Two bases had created one index, and a third had dropped the first one's. The source lacked the index, the target had it, and `on_conflict=source` dropped it. The model kept it.
- **Verdict:** The model was wrong. One order of the bases has the index and another lacks it, which the manual counts as a conflict of the bases. Real servers report that conflict for the same history.
- **Cause:** The model compared the orders only in rows. The comparison with the sides usually hid that, but exempts a side that has resolved a conflict.
- **Fix:** It compares their indexes too, and still predicts one result.
- **What remains:** It does not compare their tables and columns. No seed has shown that yet.
- **Test:** `seeds_that_found_a_fault_of_the_model_pass`. A change of the schedule can move the seed off this history.
