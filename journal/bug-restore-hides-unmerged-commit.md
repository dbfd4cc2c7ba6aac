# After a restore, `gc` deleted a branch with an unmerged commit

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A fork was merged at version 2, and its head was then restored to version 1. Its next commit got version 2 again. An expiry, and a deletion without `force`, took it for merged.
- **Cause:** The check compared version numbers, but not the commit IDs that forks and merges record.
- **Fix:** A branch counts as a target only if neither it nor the deleted branch descends from a commit of the other that a restore has removed. That also keeps a fork that has the last copy of such a commit.
- **Second form:** A tester deleted the restored branch with `force`, and its fork then counted as merged. The origin of a fork is now checked too. The first fix also refused every later branch with the restored name.
- **Third form:** A fork of such a fork still counted as merged, and a later branch with the restored name could not be merged, since the IDs were stored by name. They are now stored by incarnation, and a deletion compares those of the merge bases: a commit determines its ancestors. That replaces the check of the origin. A row by name belongs to the incarnation whose ancestor has its version.
- **Regressions:** A model tester found four in that fix. The ID of an earlier incarnation vouched for a later version of it; a lost row by name no longer counted for an earlier incarnation without an ID; a deletion skipped a lost commit whose version a merge had taken; and a replaced base made the deletion `damaged`. All are repaired. The second needs data of `d45d1a47`, and only the tester's script shows it.
- **Cost:** Up to four lookups in logs for each target. Such a branch needs `force` even if all its present commits were merged before the restore.
- **Test:** `a_commit_is_not_merged_because_a_restore_has_given_its_version_to_another`, the tests after it, and `restored_heads.rs`.
