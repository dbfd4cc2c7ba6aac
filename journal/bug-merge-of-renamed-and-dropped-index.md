# A renamed index against its drop followed the target

- **Found by** a model tester of merges. The result depended on the direction, and no conflict was listed.
- **Cause:** the rule that keeps the target's name for an index with two names also covered a name against a drop. Both models
  of the merge had copied it.
- **Fix:** that is a conflict of kind `schema`.
- **Tests:** `schema_merges/several_bases.rs`: `renamed_index_conflicts_with_its_drop`.
