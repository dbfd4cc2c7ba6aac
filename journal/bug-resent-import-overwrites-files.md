# A resent SCIP import overwrote the files that changed during its first job

- **Found by:** a model reviewer of the fixes to loads.
- **Symptom:** Files of generation 6 were acknowledged during a large import of generation 5, whose server was then stopped or paused.
  The client resent the request, which succeeded without `kept_files` and left those files at generation 5.
- **Cause:** The resent request opens a new job, and an import examined only the commits since the base of its own job.
- **Fix:** The row that holds the write ID of a restartable job is stamped with the position at which that job was opened. The import finds
  the version at that position in the log, and examines the commits since then. No stored format changes.
- **Still open:** The new job falls back to its own base if that version has expired, or if a commit before that base conflicts with the
  import. To report the conflict would fail every later request with the write ID. It also examines no commit that precedes a merge,
  revert or restore before its base, and nothing of an earlier job whose status a collection has deleted.
- **Cost:** Each plan of a large import scans the write IDs of the open and restartable jobs. A resent one also reads the log.
- **Tests:** `a_resent_import_keeps_the_files_that_changed_during_its_first_job`, and the expected failure
  `a_resent_import_keeps_a_file_beside_a_conflicting_edit`.

A reviewing model found one more open form: a file's deletion and a compaction with `drop_tombstones` count as such a conflict. Overwriting only the
conflicting file would narrow all of these, and was not tried.
So does [an annotation after an import with unchanged edges](bug-annotation-hides-import.md), since the fix for that was undone.

All of these forms were [closed later](import-visibility.md).
