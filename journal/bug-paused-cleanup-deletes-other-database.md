# A paused backup deletes the database that replaced its destination (open)

- **Found by:** a model tester of backups.
- **Symptom:** The destination was emptied and used again while the cleanup was paused. On resuming, it deleted 9 objects of the new copy and exited with 0.
- **Cause:** `Backup::destination_node` has read no head before the cleanup, so its first read accepts any database ID. It should first observe the published heads.
- **Fix and test:** none yet.
