# A large import with `prune` committed an edge without its endpoint

- **Found by:** a model tester of clients.
- **Symptom:** A skipped file kept its edge in a user's table to a file that the import pruned. `verify` failed.
- **Cause:** Skipping a file withdrew all deletions of its owned rows after the endpoints had been checked.
- **Fix:** The deletion of an edge stays if the result lacks one of its endpoints, as it would if the other commit had come after the import.
- **Cost:** Two lookups for each such edge of a skipped file.
- **Test:** `a_kept_file_keeps_no_edge_to_a_pruned_node` in `crates/zograph/tests/database/load/serial_orders.rs`.
