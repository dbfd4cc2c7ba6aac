# A late import restores a deleted file

- **Found by:** A known issue, which a model tester showed on real processes.
- **Symptom:** After the deletion that the manual showed, an older generation passed its `less_than` guard and restored the file.
- **Cause:** Deleting the row deletes its generation, and `less_than` must hold for an absent row, or no file could be created.
- **Fix:** The manual deletes a file with one guarded commit that leaves a row with the generation and the `content_hash` `deleted`. A large import treats that as a deletion, and `--prune` leaves the row.
- **Cost:** One row for each deleted file. A plain `DELETE` and `--prune` still remove the generation.
- **Test:** `load::serial_orders::a_deletion_marker_refuses_a_late_import_after_a_prune`.
