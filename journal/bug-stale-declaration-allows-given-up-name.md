# A promoted copy lets a given-up name be created again

- **Found by:** a model tester of backups.
- **Symptom:** After a backup was killed before its cleanup, the name could be created again, and `gc` deleted the files of its fork.
- **Cause:** Only that cleanup deletes `unpublished-names/NAME`, so `find_name_use` keeps answering `Unpublished`.
- **Fix:** The declarations of all names that have a marker are deleted before the swap that promotes a copy. Every later process repeats that at its
  first takeover, which covers copies that are already promoted, and a late declaration by an overtaken backup.
- **Cost:** One listing at the first takeover of each process in a copy.
- **Limits:** A name that was given up beside its stale declaration before this fix has the objects of one that was never published. No release wrote declarations.
- **Test:** `name_that_was_given_up_stays_unused_in_a_copy_promoted_after_a_killed_backup`.
