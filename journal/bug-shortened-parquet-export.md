# The load of an export accepted a Parquet file with fewer rows

- **Found by:** A model tester of the clients, as a lead.
- **How it showed:** After the file of an earlier export had replaced that of a later one, `load --mode replace DIRECTORY` exited with 0 and
  deleted the missing row.
- **Cause:** Only text files were compared with the manifest's `row_count`, because a truncated Parquet file has no footer. A valid file
  with fewer rows has one.
- **Fix:** The rows that the footer states are compared too.
- **Cost:** Each footer is decoded twice.
- **Test:** `a_truncated_file_of_an_export_is_refused`.
