# An annotation after an import of one file fails a large import

- **Found by:** a model reviewer of the fixes to loads.
- **Symptom:** During a large import, another import changed only the generation of a file, and a statement then set an added column of
  that file. The large import failed with `conflict` instead of keeping the file.
- **Cause:** `classify_file_changes` examined only the last writer of the `File` row, and no edge had the import as its writer.
- **Attempt that failed:** `e177a01` followed the row's earlier versions for as long as they differed only in annotations. Beyond the history cache, each step
  replayed a range of the log: a reviewing model's import of 2.8 s had read 17 GiB and not finished after 60 s. That is worse than the conflict, so it was undone.
- **Fix:** [The log entry of an import lists its files](import-visibility.md).
- **Test:** `a_large_import_keeps_a_file_that_was_imported_with_equal_edges_and_annotated`.
