# A replacement counts identical rows against the limit

- **Found by:** A model tester of limits.
- **Symptom:** `replace_edges` that deleted one of 200,001 edges was refused as exceeding 200,000 changed rows.
- **Cause:** The limit was applied to the selected rows.
- **Fix:** The selection may exceed it by the number of given rows. Each write is counted as before.
- **Cost:** None measured.
- **Test:** `owners::a_replacement_counts_only_the_rows_that_it_changes` in `zograph-graph`.
