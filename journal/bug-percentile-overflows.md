# percentileCont returned a value outside its inputs

- **Found by:** a model tester of statements.
- **Symptom:** The median of -1e308 and 1e308 was Infinity.
- **Cause:** The difference of the neighbors overflowed.
- **Fix:** A weighted sum replaces it then.
- **Cost:** None.
- **Test:** `a_percentile_is_between_its_inputs` in `crates/zograph-query/tests/query/expressions.rs`.
