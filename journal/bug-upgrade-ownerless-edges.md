# A user's index hid the ownerless edges of an upgraded code graph

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** With an index on `Calls.file`, `verify` failed for good after the upgrade, no import deleted the
  edges of files that format 1 had deleted, and the export could not be loaded.
- **Cause:** The first import deletes those edges and then builds the index of the owners, so any such index was taken
  for proof of the deletion.
- **Fix:** Only the import's own index proves it. Beside a user's index, the import deletes the edges and records that
  by fencing a write ID. The ID includes the version of the last restore, fork or adopting merge: without it, a restore
  to before the import brought the edges back for good.
- **Rejected:** A flag in the schema, which would change its format.
- **Cost:** Each branch of such a graph scans the table in its first import, and again after each of those commits.
  Until then `verify` does not check its owners.
- **Test:** `an_index_of_the_user_does_not_stand_for_the_deletion_of_orphans`, `test_import_deletes_restored_edges_without_file`.
