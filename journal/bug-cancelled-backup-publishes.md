# A cancelled backup replaced its destination

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** `job cancel` reported the job as failed, and the backup then published and exited with 0.
- **Cause:** The backup learned of a cancellation only from its next heartbeat, and no committer can refuse a swap in
  another store.
- **Fix:** The backup records its last phase in the head before it publishes, which fails if the job has ended. The
  committer refuses to cancel a backup in that phase. A fault after that point is `outcome_unknown`.
- **Rejected:** Closing the job before publishing: by argument, a killed backup would then be reported as succeeded.
- **Cost:** One more record on `main` for each backup.
- **Test:** `backup_either_is_cancelled_or_publishes`.
