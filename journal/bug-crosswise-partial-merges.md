# Crosswise partial merges exceed the memory, and are refused after nine rounds

- **Found by:** A model tester of partial merges, and the developers.
- **Symptom:** With 140 tables, six dry runs took a server with 512 MiB to 1,000 MiB. After nine crosswise rounds of partial merges, changed rows were refused.
- **Cause:** Each table had its own tree of merged bases, each with copies of all definitions. The inference of an unavailable base knew only the commits of whole states.
- **Fix:** Tables with the same bases share their merge, which shares unchanged definitions and is reserved. The inference reads the commits in the table's own graph.
- **Cost:** None known.
- **Test:** `crosswise_partial_merges_of_different_rows_continue`, `test_crosswise_partial_merges_stay_within_limit`.
