# date() ignored misplaced separators

- **Found by:** a model tester who varied public bug reports of similar systems.
- **Symptom:** `date('2024-W1-1')` was week 11.
- **Cause:** Hyphens were removed before the fields were split.
- **Fix:** The text must have one of the forms of ISO 8601.
- **Cost:** None.
- **Test:** `a_date_with_misplaced_separators_is_refused` in `crates/zograph-query/tests/query/refusals.rs`.
