# A server on a backup served a mixture of two

- **Found by:** The developers, who had listed it as a limit.
- **How it showed:** After a backup was killed while it published, a running server had a new fork and the old `main`
  until it restarted.
- **Cause:** A process completed an interrupted publication only once, when it opened the copy.
- **Fix:** Until the copy is a database of its own, each read of a head also reads `backup/state`. If that has changed,
  the process completes the publication and reads the head again.
- **Cost:** A second, concurrent get for each head read on a backup.
- **Test:** `running_reader_of_the_copy_sees_all_of_a_killed_backup_or_none`.
