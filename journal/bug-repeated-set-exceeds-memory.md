# A repeated SET of an equal value exceeded the memory limit

- **Found by:** a tester who reviewed the fix that counts such a row as updated.
- **Symptom:** A statement that set one value on a row of 50 KB for each of 5,000 input rows, and created rows, got `limit_exceeded`.
  It had succeeded before that fix.
- **Cause:** Each repetition wrote the row again, and reserved its size until the end of the statement.
- **Fix:** An equal value is skipped if the statement has already written the row.
- **Cost:** One lookup for each `SET` of an equal value.
- **Test:** `a_repeated_set_of_an_equal_value_needs_no_further_memory` in `crates/zograph-query/tests/query/writes.rs`.
