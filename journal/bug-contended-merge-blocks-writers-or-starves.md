# A contended merge blocks writers, and starves if its checks are slow

- **Found by:** a review of [the fix for starving merges](bug-merge-starves-beside-writers-of-its-units.md).
- **Symptom:** 16 writers change a unit that a merge with `on_conflict` also changes, and the merging process needs 2.5 s after each
  reservation. A writer of another unit of that table waits 2.06 s, although a job must block no writer. The merge fails with `conflict`,
  although every write must land.
- **Cause:** Only the merging process can decide a unit, so it needs one round trip without a commit to it. The committer reserves the plan's
  tables for that, for at most 2 s. `88436a9` had no such reservation, and such a merge failed.
- **First verdict:** A longer reservation blocks writers for longer, and none starves the merge. Both promises hold only if the committer decides
  units itself, for which it needs their rows in the base and the source. That changes the plan and its evaluation, and was not tried.
- **Fix:** A [lease of only the merged units](rebase.md), for as long as the check needs. The promise now allows their writers to wait.
- **Tests:** `contended_merge_blocks_no_writer`, `merge_with_slow_checks_lands_beside_writers_of_its_unit`.
