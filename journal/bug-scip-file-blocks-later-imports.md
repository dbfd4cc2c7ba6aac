# An imported SCIP file could not be imported again, replaced or pruned

- **Found by:** a model tester who reviewed the [higher limit of a document](bug-scip-document-limit-regression.md).
- **Symptom:** After a file with 1,000,000 references to a long symbol was imported, every later import that covered it failed with
  `limit_exceeded`. With caller symbols of 4,000 bytes, 88436a9 failed too.
- **Cause:** A job read the stored edges of a file with one `Transaction::scan`, which returns at most 256 MiB.
- **Fix:** A job reads them in pages. If there is more than one, it holds the new edges by a 128-bit hash of their keys, and compares
  each page with those.
- **Cost:** The document of such a file is decoded twice if it adds an edge.
- **Tests:** `test_scip_file_with_large_stored_edges_is_replaced` in `tests/known_issues/test_memory.py`, and
  `a_job_that_reads_stored_edges_in_pages_writes_the_same_rows_as_a_commit`.
