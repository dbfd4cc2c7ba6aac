# A resolved merge leaves the pairs of one type with different columns

- **Found by:** A tester of merges, with a fuzzer of relationship types. `d45d1a47` has it too.
- **Symptom:** The target dropped a type and got it back by a resolution, without one pair. A later resolution brought back that pair, without a column that the others had regained.
- **Cause:** Only pairs that the base lacks were compared with the other pairs of their type.
- **Fix:** A pair whose drop a resolution overrules is compared too. If it has missed a change of the type, the merge is refused, as for an added pair.
- **Test:** `test_resolved_merge_gives_all_pairs_the_same_columns`.
