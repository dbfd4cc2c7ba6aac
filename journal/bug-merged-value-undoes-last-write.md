# A merge of two bases undid the last write of every branch

- **Found by:** A tester of the [previous fix](bug-merge-undoes-change-that-third-branch-reverted.md), who compared merged values with the causally latest writes.
- **Symptom:** A side had got another value than the merge of the bases, through the order of its merges alone. That value overwrote the other side's write without a conflict, if the side had earlier changed the row and changed it back, or had resolved a conflict in any row.
- **Cause:** The [check of two bases](bug-merge-depends-on-order-of-bases.md) gave up at any own change that preceded the merge of a base, and at any resolution.
- **Fix:** A side that differs from the merge of the bases must have that value from the last change of one of its own branches, or from a resolution of that row. Otherwise the value is ambiguous. The log entry of a merge lists the rows that it resolved.
- **Also fixed:** After an expiry, a property in which the bases agree was not examined, although a resolution can have given the side another value (simulator, seed 25).
- **What remains:** Definitions keep the earlier rule. A merge of an earlier release, one with a schema conflict, and one that resolved over 64 rows of the table count as resolutions of all those rows.
- **Test:** `a_value_that_a_side_has_only_merged_undoes_no_write`. The simulator and `partial_merge_model.rs` have the new rule.
