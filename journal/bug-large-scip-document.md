# One SCIP document aborted a server

- **Found by:** a model tester of limits.
- **Symptom:** An index with 2.5 million references in one file aborted a server with 2,048 MiB.
- **Cause:** A document was decoded and mapped whole, at about 1 KB an occurrence, without a reservation.
- **Fix:** The pass that lists the documents estimates the memory of each from its messages, symbols and path, without buffering
  it. An import reserves that from the memory for decoding, or fails with `limit_exceeded` before it decodes anything. The list of
  documents has a limit too.
- **Cost:** A file beyond about 500,000 references needs more than the default memory for decoding
  ([since raised](bug-scip-document-limit-regression.md)). The listing reads every
  occurrence.
- **Test:** `test_large_scip_document_stays_within_limit` in `tests/known_issues/test_memory.py`.
