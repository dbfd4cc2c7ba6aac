# A hop in batches failed for a row outside its key range

- **Found by:** a model tester of queries.
- **Symptom:** A valid query began to fail as its table grew.
- **Cause:** The expansion follows every edge, but the program claimed that its errors are those of the plan.
- **Fix:** A hop with conditions drops that claim, so an error repeats the query in single rows.
- **Cost:** None.
- **Test:** `a_filter_does_not_fail_for_a_row_outside_the_key_range_of_its_hop` in `crates/zograph-query/tests/query/forms.rs`.
