# A promoted copy lets a given-up name be created again

- **Found by:** a model tester of backups.
- **Symptom:** After a backup was killed before its cleanup, the name could be created again, and `gc` deleted the files of its fork.
- **Cause:** Only that cleanup deletes `unpublished-names/NAME`, so `find_name_use` keeps answering `Unpublished`.
- **Fix:** The declarations of all names that have a marker are deleted before the swap that promotes a copy. Every later process repeats that at its
  first takeover, which covers copies that are already promoted, and a late declaration by an overtaken backup.
- **Second find:** A model reviewer of that fix gave the name up in the source, between the killed backup and the next one. Such a name never gets a marker
  in the copy, so `copy_retired_names` now deletes the declarations of the source's given-up names before the publication.
- **Cost:** One listing at the first takeover of each process in a copy, and one for each backup of a source with a given-up name.
- **Limits:** A name that was given up beside its stale declaration before this fix has the objects of one that was never published. No release wrote declarations.
- **Test:** `name_that_was_given_up_stays_unused_in_a_copy_promoted_after_a_killed_backup`,
  `name_that_the_source_gave_up_after_a_killed_backup_stays_unused_in_the_next_backup`.
