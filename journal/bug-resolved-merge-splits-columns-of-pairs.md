# A resolved merge leaves the pairs of one type with different columns (open)

- **Found by:** A tester of merges, with a fuzzer of relationship types. `d45d1a47` has it too.
- **Symptom:** The target dropped a type and got it back by a resolution, without one pair. A later resolution brought back that pair, without a column that the others had regained.
- **Cause, by reading:** `list_added_pairs` lists only pairs that the base lacks, so nothing compares the columns of a pair whose drop a resolution has overruled.
- **Fix:** None has been tried.
- **Test:** `test_resolved_merge_gives_all_pairs_the_same_columns`, which is expected to fail.
