# A large deletion of nodes was always throttled

- **Found by:** a model tester of limits.
- **Symptom:** 100,000 deletions of nodes with 69 edge tables got 429 after 16 s and 1.2 GiB, on every attempt.
- **Cause:** Each of the 13.8 million probes for edges scanned, and stayed in the read set. The write then ran out of the pool, of
  which its own request held a part, just below the size at which it is `limit_exceeded`.
- **Fix:** After very many ranges, a probe reads up to the next row and remembers that gap, which answers later probes. A write that
  cannot grow beyond three quarters of its class is `limit_exceeded`.
- **Cost:** Such a commit is evaluated again if a concurrent one inserts an edge into one of its gaps.
- **Test:** `test_idle_server_deletes_nodes_of_many_edge_tables`; `crates/zograph-commit/tests/commit/probes.rs` checks the gaps
  against a model.
