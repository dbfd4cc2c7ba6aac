# A failed job counted as open after its write ID was decided

- **Found by:** a model tester of rights.
- **How it showed:** A token with rights on `File` alone got `forbidden` for the deletion of an absent file, with no job running.
- **Cause:** The row with the write ID of a job that can start again stays as long as its status.
- **Fix:** A job whose write ID is committed or fenced does not count. Nor does that of a backup, which every copy has, and whose ID nobody decides.
  A load that has died still counts until then, because its resend needs the record.
- **Cost:** One lookup for each such row.
- **Test:** `files_are_kept_out_of_an_import_only_with_rights_on_its_tables`.
