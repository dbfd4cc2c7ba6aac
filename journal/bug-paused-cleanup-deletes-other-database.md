# A paused backup deletes the database that replaced its destination

- **Found by:** a model tester of backups.
- **Symptom:** The destination was emptied and used again while the cleanup was paused. On resuming, it deleted 9 objects of the new copy and exited with 0.
- **Cause:** `Backup::destination_node` has read no head before the cleanup, so its first read accepts any database ID.
- **Second find:** A backup that was paused before it listed its parts deleted those of the other database's killed backup.
- **Fix:** The cleanup observes the published heads, so each deletion requires a head of the same copy that continues them. The parts to delete
  are chosen by a state that is read after their listing. The backup then fails with `conflict`.
- **Cost:** One get for each publication.
- **What remained:** A deletion or put that has passed its check; see [the keys of a copy](copy-namespace.md).
- **Test:** `paused_backup_deletes_no_object_of_a_database_that_replaced_its_destination`.
