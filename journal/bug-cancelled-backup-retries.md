# A cancelled backup published in its next attempt

- **Found by:** A reviewer of the fixes of backups.
- **How it showed:** A backup was overtaken by another and then cancelled. It replaced the destination and exited with 0.
- **Cause:** The attempt failed with a transient error before a heartbeat had found the cancellation, and the next
  attempt opened a new job.
- **Fix:** An attempt first reads how the job of the previous one has ended.
- **Cost:** One read of a job's status for each further attempt.
- **Test:** `cancelled_backup_makes_no_further_attempt_after_another_has_overtaken_it`.
