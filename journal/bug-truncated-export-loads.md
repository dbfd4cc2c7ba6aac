# A truncated file of an export loads as complete

- **Found by:** A model tester of loads.
- **Symptom:** `zograph load --mode replace DIRECTORY` accepted a CSV file that ended in the middle of a number, and deleted the missing rows.
- **Cause:** Nothing read the manifest's `row_count`.
- **Fix:** The command first counts the rows that end with a line feed, which also finds a cut in the last row and works for earlier exports. A truncated Parquet file has no footer, and was refused already.
- **Cost:** One more read of each CSV or JSON Lines file of the directory.
- **Test:** `loads::a_truncated_file_of_an_export_is_refused` in `zograph-cli`.
