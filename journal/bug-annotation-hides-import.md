# An annotation after an import of one file failed a large import

- **Found by:** a model reviewer of the fixes to loads.
- **Symptom:** During a large import, another import changed only the generation of a file, and a statement then set an added column of
  that file. The large import failed with `conflict` instead of keeping the file.
- **Cause:** `classify_file_changes` examined only the last writer of the `File` row, and no edge had the import as its writer.
- **Fix:** Before it classifies a `File` row as edited, it follows the row's earlier versions for as long as they differ only in annotations.
- **Cost:** One read of an earlier version for each such annotation. If that version has expired, the outcome is still `conflict`.
- **Test:** `a_large_import_keeps_a_file_that_was_imported_with_equal_edges_and_annotated`.
