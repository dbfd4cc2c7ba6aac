# A SCIP document that an earlier release imported was refused

- **Found by:** a model tester of the [limit on documents](bug-large-scip-document.md).
- **Symptom:** A document with 600,000 occurrences was `limit_exceeded` at 2,048 MiB. `88436a9` imported it.
- **Cause:** All decoded occurrences and a record for every edge were in memory together, which the estimate counted at 1.6 KB each.
- **Fix:** Occurrences are decoded one at a time, and their symbols are interned. An edge becomes a record only while it is hashed or
  encoded. The estimate is 0.5 KB for an occurrence, mostly for the stored edge that it is compared with, and 0.6 KB more for a possible call.
- **Result:** 1,200,000 references peak at 287 MiB, and at 603 MiB when they are imported again; `88436a9` took 1,299 and 1,324. The
  `content_hash` of three generated documents equals that of `88436a9`.
- **Second fix:** 1,550,000 references, which `88436a9` imported once, were still refused. The estimate counted whole stored edges, which are
  read in pages by now. A repeated import of 1,400,000 peaked at 322 MiB, or 0.24 KB each, so the estimate is 60 bytes lower.
- **What remains:** A document is held whole, so about 1,800,000 references are the limit at 2,048 MiB.
- **Tests:** `test_large_scip_document_is_imported` in `tests/known_issues/test_memory.py`, `scip_document_with_many_references_is_accepted`.
