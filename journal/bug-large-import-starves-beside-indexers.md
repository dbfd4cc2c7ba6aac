# A large SCIP import starved beside indexers, and its commit stopped them

- **Found by:** the benchmark of SCIP imports.
- **Symptom:** Beside 16 indexers that kept replacing its files, an import ran for minutes. A commit that did land stopped them for 4 to 7 s.
- **Cause:** The rows of a skipped file stayed in the import's runs, under a copy of the current rows. So every further change of that file
  needed a new copy, and catching up was no faster than the indexers.
- **Fix:** The loading process rewrites the runs without the edges of skipped files, once their corrections have cost as much as that.
  A change that is only scanned counts for a sixteenth toward the committer's limit.
- **Cost:** Those rewrites. The commit still corrects the files that were first skipped since the last one.
- **Tests:** `a_large_import_does_not_write_the_edges_of_kept_files`, `test_large_import_does_not_stop_indexers`.
