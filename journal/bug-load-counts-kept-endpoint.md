# A load counts an endpoint that another commit created

- **Found by:** A model tester of histories.
- **Symptom:** The receipt had the node in `created_node_count` and in `updated`.
- **Cause:** The load keeps such a node by writing it again, and corrected neither number.
- **Fix:** The plan adjusts its summary, and counts the rows that it writes unchanged, also those of skipped files.
- **Cost:** If the committer cannot read the load's checked version, the load [catches up again](bug-load-subtracts-endpoint-twice.md).
- **Test:** `load::serial_orders::a_load_does_not_count_an_endpoint_that_a_commit_creates`.
