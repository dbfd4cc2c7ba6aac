# A backup refused a copy that `d45d1a47` had made of upgraded heads

- **Found by:** a model tester of backups.
- **How it showed:** Every backup failed with "does not continue" while one idle branch kept its head.
- **Cause:** Heads with the same sequence had to be equal, and the earlier release drops the hint of the publication time.
- **Fix:** The comparison ignores hints.
- **Cost:** None.
- **Test:** `a_backup_continues_one_whose_heads_lack_the_hints_of_this_release`.
