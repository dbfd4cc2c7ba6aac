# Pruning or shrinking large SCIP files exceeded the memory limit

- **Found by:** a model tester who reviewed the [higher limit of a document](bug-scip-document-limit-regression.md).
- **Symptom:** Pruning 63 files of 50,000 references took 956 MiB with `--memory-mib 512`.
- **Cause:** A job held all stored edges of up to 64 files, but its groups and reservations depended only on the new documents.
- **Fix:** It holds the first page of each file's edges, and [reads the other pages](bug-scip-file-blocks-later-imports.md) one at a time.
- **Cost:** The later pages of the files of one group are read in sequence.
- **Test:** `test_deleting_edges_of_large_scip_files_stays_within_limit` in `tests/known_issues/test_memory.py`.
