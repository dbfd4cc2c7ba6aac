# A large SCIP import overwrote files that changed before its first plan

- **Found by:** a model tester of the clients.
- **Symptom:** Files that were imported or deleted while the job was running, but before its phase `reading`, went back to the older generation
  and were missing from `kept_files`.
- **Cause:** The plan's base is read after the index has been downloaded and opened. Nothing examined the commits since the job's own base.
- **Fix:** Every plan examines them, as [a repeated plan](bug-import-restart-forgets-kept-files.md) did. The import's own deletion of orphans is
  among them, so a change of the edges of a missing file is no conflict.
- **Rejected:** Planning on the job's base. It may lack the tables, or their upgrade.
- **Cost:** One scan of those changes. Other changes of the import's files in that interval are now a `conflict`, like later ones.
- **Test:** `a_large_import_sees_the_commits_between_its_start_and_its_first_plan`.
