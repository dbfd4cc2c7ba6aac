# Query streams of large nodes aborted a server

- **Found by:** the test that sends every endpoint's largest requests at once.
- **Symptom:** Under a `ulimit -d` of 2,048 MiB, 40 streams of `MATCH (n) RETURN n` over strings of control characters aborted a server.
- **Cause:** `measure_rows` counted a node or relationship by its key, without its columns. A batch of large nodes was therefore
  small, and was encoded at once without a reservation.
- **Fix:** It counts the loaded columns of every entity, also inside lists, maps and paths.
- **Cost:** Such batches are encoded a few at a time. At 512 MiB, 45 queries and streams of nodes with 1 to 100 columns, with results of
  up to 42 MiB, have the same outcomes as on `88436a9`.
- **Test:** `test_streams_of_large_nodes_stay_within_limit` in `tests/known_issues/test_memory.py`. Its peak fell from over 512 to 155 MiB.
