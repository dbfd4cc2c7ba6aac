# With an unavailable base, a merge deleted an owner without a conflict

- **Found by:** a model tester of the operator's tools, which compared one history after few and after many criss-cross merges.
- **Symptom:** The source deleted an owned row, the target deleted its owner, and the merge lost the owner's other rows with no conflict.
- **Cause:** A row without a base that both sides lack had no owner on any side, so no unit counted it as possibly changed.
- **Fix:** Such a row counts for each owner that it has in one of the merge bases, also in the merge of those bases.
- **Cost:** One lookup in each merge base for an owned row without a base.
- **Test:** `row_without_a_base_that_both_sides_lack_may_have_changed_its_owner` in `crates/zograph/tests/database/schema_merges/several_bases.rs`.
