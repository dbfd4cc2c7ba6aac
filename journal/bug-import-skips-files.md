# A large SCIP import skips files that nobody imported

- **Found by:** Model testers of imports; the manual described one form.
- **Symptom:** An import succeeded without the rows of a file whose added column a commit had set. After a restore of another repository it wrote none of its 1,000 files.
- **Cause:** Every key with a newer version counted as a newer import of its file, and a restore or an adopting merge gives every row a new version.
- **Fix:** `load/file_changes.rs` compares values, and reads from the log and the stored result which kind of commit wrote a row. Only an import or a deletion makes it skip the file. Added columns are carried over, and any other change is a `conflict`. Values alone would not do: an import that only raises a generation looks like a `SET`.
- **Cost:** A merge, a revert or an edit that changes one of its files now fails a large import. The stored result of an import has the new field `scip_import`. The committer sends the import back to catch up if it needs old values that it no longer has in memory.
- **Test:** The `a_large_import_*` tests of `load::serial_orders`, which compare with a serial execution.
