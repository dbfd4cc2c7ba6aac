# A server on a promoted backup reported a running job as failed

- **Found by:** A reviewer of the fixes of backups.
- **How it showed:** One server's get of a head was slow while a load through another made the copy a database of its
  own. The first then answered `failed` for that job, which committed.
- **Cause:** A backup reports its open jobs as failed. The server had read `backup/state` before the promotion and the
  head after it, and took later heads from the committer.
- **Fix:** It reads `backup/state` after the head, before it reports an open job as failed.
- **Cost:** One get for the status of an open job in a backup.
- **Test:** `job_that_promotes_a_backup_during_a_slow_head_read_is_reported_as_running`.
