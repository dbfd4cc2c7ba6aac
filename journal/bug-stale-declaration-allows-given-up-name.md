# A promoted copy lets a given-up name be created again (open)

- **Found by:** a model tester of backups.
- **Symptom:** After a backup was killed before its cleanup, the name could be created again, and `gc` deleted the files of its fork.
- **Cause:** Only that cleanup deletes `unpublished-names/NAME`, so `find_name_use` keeps answering `Unpublished`.
- **Fix and test:** none yet.
