# A large log batch of format 1 exceeds the memory limit (open)

- **Found by:** the developers, when they [bounded the reads of logs](wide-rows.md).
- **Symptom:** 0.1.0 logged 24 concurrent commits of 30 MB. With `--memory-mib 512`, a read of one of the last 17 versions took
  540 MiB in a new server, and the feed and another version were then `throttled`. With 2,048, all are answered.
- **Cause:** Format 1 had no limit on a batch, or on the log between two checkpoints. An earlier version is rebuilt in memory from the checkpoint before it.
- **Why decoding one commit at a time is no fix:** Nearly all batches of the fixture have one commit. Its 17 commits between two checkpoints have 510 MB, and the last of those versions needs them all.
- **Possible fix, not tried:** Spill the rows of a version that do not fit. A read may not write to the store, so that needs a kind of layer on the local disk.
- **Test:** `test_large_log_batch_of_format_1_is_read_within_limit` in `tests/known_issues/test_memory.py`, an expected failure.
