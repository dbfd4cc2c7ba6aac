# A large log batch of format 1 exceeds the memory limit (open)

- **Found by:** the developers, when they [bounded the reads of logs](wide-rows.md).
- **Symptom:** 0.1.0 logged 24 concurrent commits of 30 MB in a few batches. With `--memory-mib 512`, a read of one of those versions took
  535 MiB, and the feed and another version were then `throttled`. With 2,048, all are answered.
- **Cause:** Format 1 had no limit on a batch, and a batch is decoded whole.
- **Possible fix, not tried:** Decode a batch one commit at a time, and spill the rows of a version that do not fit.
- **Test:** `test_large_log_batch_of_format_1_is_read_within_limit` in `tests/known_issues/test_memory.py`, an expected failure.
