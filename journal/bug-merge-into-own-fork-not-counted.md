# A merge into a branch's own fork did not count for its deletion

- **Found by:** a model developer of merges.
- **Symptom:** A deletion without `force` was refused after the branch had been merged into a fork that had all its commits.
- **Cause:** A merge that adds no ancestor stored nothing, and a fork does not count.
- **Fix:** Such a merge writes a `merged/` row. Writing the ancestor's row again would have changed its version, from which `gc` derives the merge
  bases to keep.
- **Cost:** A new kind of row in the tree of ancestors.
- **Test:** `a_merge_into_an_own_fork_counts` in `crates/zograph/tests/database/deletions.rs`.
