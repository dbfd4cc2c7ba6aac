# A read that changed to batches repeated and omitted rows

- **Found by:** a model tester of queries.
- **Symptom:** 37 of 6,000 rows came twice, and 37 others were missing.
- **Cause:** The new form skipped the returned rows by their count. Its order differed, because a choice counted keys that do not
  exist in one form, and only rows in the other.
- **Fix:** The skipped rows must have the digest of the returned ones, in both directions. Otherwise the query continues in single
  rows, or fails with the error that ended its batches. Both forms count existing rows. The hash of an entity includes its table.
- **Cost:** One hash of each result row, and a lookup for each key at the start of a choice. A stream cursor of an earlier release
  whose rows have nodes or relationships gets `conflict`.
- **Test:** `both_forms_choose_the_same_start_if_listed_keys_do_not_exist` in `crates/zograph-query/tests/query/forms.rs`. A unit
  test in `execute/batch/prefix.rs` covers the digest.
