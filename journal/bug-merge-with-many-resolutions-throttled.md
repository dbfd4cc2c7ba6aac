# An idle server always throttled a merge with many resolutions

- **Found by:** the test that sends every endpoint's largest requests, and a model reviewer of memory fixes.
- **Symptom:** With 512 MiB, a merge with 100,000 resolutions always got 429. So did its dry run, once merges reserved their rows.
- **Cause:** The request kept the peak reservation of its parser, 47% of the budget, which left too little for its rows or its job.
- **Fix:** A merge and a revert are parsed like a commit, and keep only the estimate of their records.
- **Test:** `tests/known_issues/test_merge_memory.py`.
