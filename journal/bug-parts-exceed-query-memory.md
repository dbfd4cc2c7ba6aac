# The read-ahead of a scan in parts took the memory of its query

**Found by** a model tester of queries.

**How it showed.** With `--memory-mib 512`, an aggregation of 1.2 M groups that filtered a wide column was `limit_exceeded`, although groups can be computed in passes.

**Cause.** The scan kept 16 parts open, each up to 10 chunks ahead, which can take 384 MiB. Queries had 100. The batches failed, and single rows have no passes.

**Fix.** Both numbers shrink in proportion if queries have less than that.

**Cost.** With 512 MiB, a scan has 4 requests in flight instead of 16. From 2,048 MiB on, nothing changes.

**Test.** `test_aggregation_over_parts_of_wide_table_has_memory_for_its_groups`.
