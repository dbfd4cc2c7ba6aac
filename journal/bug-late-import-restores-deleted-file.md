# A late import restores a deleted file

- **Found by:** A known issue, which a model tester showed on real processes.
- **Symptom:** After the deletion that the manual showed, an older generation passed its `less_than` guard and restored the file.
- **Cause:** Deleting the row deletes its generation, and `less_than` must hold for an absent row, or no file could be created.
- **Fix:** The manual deletes a file with one guarded commit that leaves a row with the generation and the `content_hash` `deleted`. A large import treats that as a deletion, and `--prune` leaves the row.
- **Cost:** One row for each deleted file. A plain `DELETE` still removes the generation; `--prune` [does not](bug-prune-erases-generation.md).
- **Test:** `load::serial_orders::a_deletion_marker_refuses_a_late_import_after_a_prune`.

## The deletion of a file that a running import creates

A model tester deleted an existing and an absent file in one commit, beside a large import of both. The import skipped the first and created the
second, which no serial order gives. The deletion of an absent row writes nothing, so the import could not see it.

A tombstone for the absent row would count as a change for `unchanged_since`, and would change the table's version. Instead, the commit's log entry
lists such keys, as an import's lists its unchanged files. It does so only for `File` tables, and only while a job is open, because the log never
expires. A statement has no such keys: it names a predicate, which the import would have to evaluate on its own rows. So that is [a conflict](bug-delete-statement-beside-import.md).
