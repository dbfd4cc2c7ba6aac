# A large deletion of nodes delayed writes of unrelated edges

- **Found by:** a model reviewer of memory fixes.
- **Symptom:** Beside a commit that deleted 40,000 nodes with 20 edge tables, writes of edges between other nodes waited up to 4 s in
  a development build. With the previous release they waited 0.15 s.
- **Cause:** After 262,144 ranges, the deletion depended on whole gaps between edges. Any new edge invalidated it, and its next
  evaluation made those writers wait.
- **Fix:** A committer uses gaps only once the evaluation also holds a quarter of the class `write`: about 2.5 million ranges with
  2,048 MiB.
- **Cost:** Deletions below that size scan for each probe again. Larger ones still delay those writers.
- **Test:** `a_committer_uses_gaps_only_when_its_memory_is_scarce`.
