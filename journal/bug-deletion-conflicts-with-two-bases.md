# A deletion had a false conflict in a merge of two bases

- **Found by:** A tester of the [fix for other values](bug-merge-result-depends-on-expiry.md).
- **Symptom:** A side had got another value than the merged bases through the order of its merges, and then deleted the row. That conflicted with a side that had no change, and `on_conflict` could restore the row. After the expiry of those commits, the deletion won.
- **Cause:** A deleted row has no value that differs from the merged bases, so the deletion counted as a change *to* their value, which is ambiguous.
- **Fix:** Only the existence is compared for a row that the side lacks. If that is ambiguous, so are all its values, as before. Both models had the same gap, and have the same change.
- **Test:** `test_deletion_wins_over_a_side_that_has_only_merged_the_bases`.
