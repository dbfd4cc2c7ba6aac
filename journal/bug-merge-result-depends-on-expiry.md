# A merge of two bases had a false conflict until its history expired

- **Found by:** The simulator (`--topology partial`, seed 507214), and a fuzzer of partial merges whose reference database never collects.
- **Symptom:** A side had got another value than the merged bases through the order of its merges, or lacked their row, and then wrote a third value. While its commits were retained, that conflicted with a side that had no change, and `on_conflict` could replace the write by the older value. After their expiry, the write won without a conflict.
- **Cause:** The [verification of two bases](bug-merge-depends-on-order-of-bases.md) made a value ambiguous whenever a side had had another one, and a row's existence made all its values ambiguous. Only a change *to* the value of the merged bases looks like no change, and the rule for expired commits refused only that.
- **Fix:** A value that a side's own commit has made differ from the merged bases is not ambiguous, also in a row that it has inserted again. Both sides are compared with the merged bases themselves, so their order does not matter.
- **Rejected:** Refusing those values after an expiry too. That would refuse most ordinary changes of a row in which the bases differ.
- **What remains:** Definitions keep the earlier rule, so such a definition conflicts only while the commits are retained. No fix was tried. `another_definition_than_that_of_the_merged_bases_wins_whether_or_not_its_history_has_expired` is expected to fail.
- **Test:** `a_write_of_another_value_than_the_merged_bases_wins_whether_or_not_its_history_has_expired`. The simulator and `partial_merge_model.rs` have the new rule, and still predict one result.
