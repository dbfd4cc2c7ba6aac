# The fork of a given-up branch has no diff, merge or row history

- **Found by:** a model tester of backups.
- **Symptom:** These calls answer `not_found` for the given-up branch.
- **Cause:** `find_change_path` falls back to comparing layers on `VersionExpired`, but not on `NotFound`.
- **Fix:** `open_revision` reports a version of a branch without a head as expired. Diffs and merges then compare layers, and a row history is truncated
  at the fork. The check before a deletion, which had the same fault, counts every commit of the given-up branch as a change.
- **Limits:** A merge whose base is a version of the given-up branch is `version_expired`, and a log that continues in that branch is `not_found`: those versions are lost.
- **Test:** `fork_of_a_given_up_branch_has_diffs_row_histories_and_merges`.
