# A search for a phone number failed as an invalid date

- **Found by:** a tester who reviewed the fix for invalid dates that matched nothing.
- **Symptom:** `any(k IN keys(n) WHERE n[k] = '555-123-4567')` was `invalid_request` if the table had a date column. Before that fix it
  returned the row.
- **Cause:** Any three numbers of up to four digits counted as a date, whatever followed a space or a `T`.
- **Fix:** The numbers need the lengths of a year, a month and a day, and what follows must start with a digit.
- **Cost:** None known.
- **Test:** `a_search_of_all_properties_finds_numbers_that_are_not_a_date` in `crates/zograph-query/tests/query/refusals.rs`.
