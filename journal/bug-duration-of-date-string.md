# duration.between treated a date string as a time in UTC

- **Found by:** a model tester who varied public bug reports of similar systems.
- **Symptom:** A day less than with `date()`, against a time in Tokyo.
- **Cause:** The type was tested before the string was parsed.
- **Fix:** It is parsed first.
- **Cost:** None.
- **Test:** `truncation_and_differences_respect_changes_of_the_offset` in `crates/zograph-query/tests/query/temporal.rs`.
