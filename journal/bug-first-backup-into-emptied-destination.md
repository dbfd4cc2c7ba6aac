# A first backup publishes into an emptied destination

- **Found by:** a model tester of backups.
- **Symptom:** It exits with 0, and every read of the copy is `damaged`.
- **Cause:** An emptied store satisfies the expected absence of `backup/state`.
- **Fix:** The marker `branch-names/main` must hold the copy's ID before each retry, before and after the publication, and after the cleanup.
  A publication no longer rewrites that marker, which would hide its loss.
- **Cost:** Four gets for each backup. The failed backup may leave objects, so the destination must be emptied again.
- **Test:** `first_backup_and_restore_fail_if_their_destination_is_emptied`.
