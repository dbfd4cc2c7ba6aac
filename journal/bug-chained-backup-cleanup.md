# A slow backup of a backup deleted the intents of a later one

- **Found by:** A model tester of the operator's tools.
- **How it showed:** Both exited with 0, and the copy was unreadable.
- **Cause:** The cleanup took the epoch of a head without a committer for ended. Every head of a backup is like that, so
  all later intents of that epoch counted as garbage.
- **Fix:** In a destination, only an intent below the head's next number is decided within its epoch.
- **Cost:** None.
- **Test:** `paused_backup_of_a_backup_deletes_nothing_of_a_later_one`.
