# Branches that kept merging each other were refused from the tenth round on

- **Found by** a model tester of merges. Each branch wrote only its own row.
- **Cause:** a row in which the bases of the ninth level differ was unknown, and so was every merge of bases above it.
- **Fix:** `base/inference.rs` takes the base's row from a merge base whose own commits have not changed it, if the merges among
  those had no conflict in that row. Reading more levels would only have moved the limit.
- **Cost and limits:** it reads the log and the versions around those commits. The refusal remains if at every level they have
  expired, or changed the row or its table's definition on both branches; a resolution with the key ends it.
- **Tests:** `schema_merges/several_bases.rs`: `two_branches_merge_crosswise_for_many_rounds`, `row_of_one_writer_merges_after_many_rounds_with_other_conflicts`.
- **Expected to fail:** `row_of_one_writer_merges_after_many_rounds_with_changes_of_its_table` shows what remains.
