# A write with a large parameter was always throttled

- **Found by:** a model reviewer of the fixes of queries.
- **Symptom:** With `--memory-mib 512`, an idle server answered 429 to every write query with 90,000 small maps.
- **Cause:** The request kept the reservation of parameters that it had dropped, while the committer reserved them again as JSON
  and as values. Each fit its class, and their sum never fit the pool.
- **Fix:** A request returns what it no longer holds. Parameters whose two forms cannot fit the pool are `limit_exceeded`, and so
  is a body whose objects exceed the whole budget.
- **Cost:** None measured.
- **Test:** `test_idle_server_does_not_throttle_write_with_large_parameter` in `tests/known_issues/test_reviews_queries.py`.
