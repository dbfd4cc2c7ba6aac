# COUNT of a UNION without RETURN was 1

- **Found by:** a model tester of statements.
- **Symptom:** 1 for any number of matches.
- **Cause:** Duplicates were removed by an empty key.
- **Fix:** It is refused.
- **Cost:** None.
- **Test:** `a_count_of_a_union_needs_columns` in `crates/zograph-query/tests/query/refusals.rs`.
