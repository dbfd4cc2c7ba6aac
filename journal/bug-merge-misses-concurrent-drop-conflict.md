# A merge did not count a conflict with a concurrent commit

- **Found by** a model tester's fuzzer of schema merges. With `on_conflict=source`, a concurrent write to a dropped column was
  lost as it should be, but `resolved_conflict_count` was 0.
- **Cause:** drops were not guarded at all if the source won every conflict.
- **Fix:** every drop is guarded until the plan has resolved a conflict about it.
- **Cost and limits:** the first such write makes the merge plan again.
- **Tests:** `schema_merges/owners.rs`: `concurrent_write_to_a_dropped_column_counts_as_a_conflict`.
