# A merge resolved a conflict that a concurrent commit had ended

- **Found by:** a random test of merges beside concurrent commits.
- **Symptom:** A commit undid the target's only change to a table that the source had dropped. The merge still kept the table for
  `on_conflict=target`.
- **Cause:** The plan guarded the absence of changes to what it drops, but not their presence.
- **Fix:** The plan has one changed row for each such conflict, and is made again if that row no longer differs from the base.
- **Cost:** One lookup in the committer for each such conflict. A merge fails with `conflict` if that row is undone during each of its six plans.
- **Test:** `concurrent_commit_that_undoes_a_change_ends_its_conflict_with_a_drop` and
  `concurrent_commit_that_undoes_a_value_ends_its_conflict_with_a_dropped_column` in `crates/zograph/tests/database/schema_merges/owners.rs`.
