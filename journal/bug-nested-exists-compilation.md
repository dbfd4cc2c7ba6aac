# Nested EXISTS patterns took exponential memory to compile

- **Found by:** a model tester of queries.
- **Symptom:** 1,176 MiB for a query of 5 KB, with `--memory-mib 512`.
- **Cause:** Both alternatives of each choice compiled the subquery that they share, and the size was checked only at the end.
- **Fix:** The compiler counts operators as it goes, and leaves a larger operator to single rows.
- **Cost:** None.
- **Test:** `nested_choices_are_compiled_a_bounded_number_of_times` in `crates/zograph-query/tests/query/forms.rs`.
