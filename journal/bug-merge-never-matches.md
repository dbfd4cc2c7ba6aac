# MERGE created a row on every run

- **Found by:** a model tester of statements.
- **Symptom:** With a property twice, or with NaN, it never matched what it had created.
- **Cause:** The search required both values, or equality with NaN.
- **Fix:** Both are refused, as null is.
- **Cost:** None.
- **Test:** `a_merge_that_could_never_match_what_it_creates_is_refused` in `crates/zograph-query/tests/query/refusals.rs`.
