# Concurrent diffs, dry runs and table streams aborted a server

- **Found by:** a model tester of limits.
- **Symptom:** 100 diffs or dry runs of a 50 MB branch, or 300 streams of a 50 MB table, aborted a server with 2,048 MiB.
- **Cause:** Only large values and finished output were reserved. Read-ahead, batches of small rows and decoded pages were not.
- **Fix:** A diff, a page of the feed and a merge reserve each batch before they read it, up to their largest working set (class
  `scan`). A merge releases that when its job takes its own reservation. A table stream reserves its page. Read-ahead of every
  scan is reserved too, and shrinks instead of failing.
- **Cost:** Large diffs, merges and table streams can be `throttled`: with 2,048 MiB, beyond 8 diffs, 5 merges or 112 streams.
- **Test:** `test_concurrent_scans_stay_within_limit` in `tests/known_issues/test_memory.py`.
