# Two branches could never merge if the merge of their bases had a row above 1 MiB

- **Found by:** reading the code.
- **Symptom:** Two bases each had 600 KB in another column of one row. Merges and diffs of their descendants were `limit_exceeded`,
  although both had shortened the row. For a result that did exceed the limit, the error did not name the row.
- **Cause:** The merge of the bases, which is never stored, was encoded with the limit of a stored row.
- **Fix:** It has no limit. The error for a merged row has its table and key.
- **Tests:** `merge_of_the_bases_may_exceed_the_size_limit_of_a_row`, `merged_row_above_the_size_limit_is_refused_by_its_key`.
