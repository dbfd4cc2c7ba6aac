# Overlapping backups kept `gc` from deleting anything

- **Found by:** The developers, who had listed it as a limit.
- **How it showed:** With four schedules of backups, every collection was deferred.
- **Cause:** A collection deleted nothing while any backup was running.
- **Fix:** A collection records that it has deferred a branch, and the next one deletes what it left. A backup that then
  misses an object continues from later heads within its job. The bounds of that branch stay until the backups from
  before the deferral have ended, so each backup finishes. Pins are kept only while a backup reads heads.
- **Rejected:** Waiting for the backups from before the deferral: by argument, one slow backup would still stop all
  deletions.
- **Cost:** One listing for each collection, and one put for each deferred branch. A backup reads the heads again before
  it reports damage.
- **Test:** `running_backup_defers_one_collection_and_survives_the_next`.
