# A merge without a conflict never landed beside a counter in an owner's row

- **Found by:** a model tester of the core.
- **Symptom:** A merge of one row answered 504 after 20 s, with no job to follow, while four clients incremented another column of that row.
- **Cause:** Any commit to an owner that the merge changes, or whose rows it changes, made the plan catch up. The merge repeated that without opening
  a job.
- **Fix:** A unit without a conflict stays so while its owner exists and merges without a conflict, so the committer checks only that. A merge that has to catch up over three times becomes a job.
- **Cost:** One lookup in the committer for each such owner that a concurrent commit has written.
- **Test:** `merge_lands_beside_a_counter_in_the_row_of_an_owner` in `crates/zograph/tests/database/schema_merges/busy_targets.rs`.
