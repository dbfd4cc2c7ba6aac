# After a restore, `gc` deleted a branch with an unmerged commit

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A fork was merged at version 2, and its head was then restored to version 1. Its next commit got version 2 again. An expiry, and a deletion without `force`, took it for merged.
- **Cause:** The check compared version numbers, but not the commit IDs that forks and merges record.
- **Fix:** A branch counts as a target only if neither it nor the deleted branch descends from a commit of the other that a restore has removed. That also keeps a fork that has the last copy of such a commit.
- **Second form:** A tester deleted the restored branch with `force`, and its fork then counted as merged. The origin of a fork is now checked too. The first fix also refused every later branch with the restored name.
- **What remains:** A fork of such a fork counts as merged, since the comparison of ancestries reads no commit IDs. A later branch with the restored name cannot be merged, since those IDs are stored by name.
- **Cost:** Up to four lookups in logs for each target. Such a branch needs `force` even if all its present commits were merged before the restore.
- **Test:** `a_commit_is_not_merged_because_a_restore_has_given_its_version_to_another`.
