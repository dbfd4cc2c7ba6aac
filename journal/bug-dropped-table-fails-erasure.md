# A dropped table failed a compaction

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `compact` exited with 3 if a commit dropped or replaced a small table while it erased expired results.
- **Cause:** The [rewrite of packed runs](bug-expired-result-in-shared-file.md) returned the conflict that the rest of a compaction takes for a skipped table.
- **Fix:** Both use `is_replaced`.
- **Test:** `table_that_is_dropped_at_any_time_does_not_fail_the_erasure`.
