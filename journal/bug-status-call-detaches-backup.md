# A status call made every later backup fail

- **Found by:** The developers, who had listed it as a limit.
- **How it showed:** After a status call, a replay or `job list` on a copy, `backup` refused it as written to.
- **Cause:** Each took the committer role, which makes the copy a database of its own.
- **Fix:** In a backup, a request whose write ID is decided is answered from a read, and an open job is reported as
  failed without an abort.
- **Cost:** None. The status call of an unknown write ID is [refused](bug-implicit-writes-detach-backup.md).
- **Test:** `status_calls_replays_and_listings_of_jobs_do_not_write_to_a_backup`.
