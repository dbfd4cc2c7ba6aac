# No backup finished the cleanup of a killed one

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** The expired files of a deleted branch stayed in the copy for good.
- **Cause:** A backup swept only the branches whose head it had replaced itself.
- **Fix:** A backup records its state in `last-backup` after its cleanup. If that is not the destination's state, the
  next one scans and sweeps every branch.
- **Cost:** A full scan after a backup that was killed during its cleanup, or that overlapped another.
- **Test:** `next_backup_deletes_the_expired_objects_that_a_killed_one_has_left`.
