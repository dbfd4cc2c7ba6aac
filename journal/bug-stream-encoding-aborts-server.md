# Streams of large rows aborted a server

- **Found by:** a model tester of limits.
- **Symptom:** 60 query streams, each with one row of 30 MB, aborted a server with 2,048 MiB.
- **Cause:** Every batch was encoded at once on the blocking pool, and reserved only afterwards. A shared string counts once in
  its query.
- **Fix:** A batch waits for a multiple of the size of its rows, shared values counted each time, before it is encoded (class
  `encoding`). The last batch of a query is reserved while it waits.
- **Failed attempt:** Four times the rows, and the length of the chunk. 40 streams of control characters still aborted the server: their
  JSON is six times as long, in buffers up to twice that.
- **Cost:** Large batches of different streams are encoded a few at a time.
- **Test:** `test_streams_of_large_rows_stay_within_limit` in `tests/known_issues/test_memory.py`.
