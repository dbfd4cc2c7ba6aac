# An idle server throttled a page of control characters for ever

- **Found by:** the test that sends every endpoint's largest requests at once.
- **Symptom:** With 2,048 MiB as its data limit and warm caches, an idle server refused every read of 32 rows of control characters. With
  512 MiB, it grew to 503 MiB while it held about 210, and refused such reads until the requests had paused for seconds.
- **Cause:** A page counted such a character as one byte, and had 192 MB of JSON. The measurement of the process counted the blocks that
  the allocator keeps for 4 s after they are freed.
- **Fix:** A page counts six bytes. When under a third of the memory is free, the server returns freed blocks before it measures itself,
  at most ten times a second.
- **Cost:** Page faults while memory is short. More than 11 MB of control characters need several reads of `get` requests.
- **Test:** `tests/known_issues/test_largest_requests.py`.
