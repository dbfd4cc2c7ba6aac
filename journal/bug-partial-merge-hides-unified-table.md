# A partial merge hides the rows of a table that is unified later

- **Found by:** A model tester of partial merges.
- **Symptom:** A partial merge took `Note`. Another merge made `Note` and the source's `Draft` one table. A full merge then omitted the source's rows of `Draft`, with no conflict.
- **Cause:** A table's ancestor was the latest of any of its identities, although that version had the table under another identity, whose rows no merge had taken.
- **Fix:** A version is a base only if it was merged for an identity that the table has in that version. That is checked when the ancestry is read, so it covers stored rows. A partial merge records each identity separately, and only those that the source has or has dropped. `gc` keeps the bases of each identity.
- **Rejected:** Recording fewer identities is not enough: a selected table's ancestors can have the other table too.
- **Cost:** One more pass of `gc` for each identity of a unified, partially merged table.
- **Test:** `partial_merge_is_no_base_of_a_table_that_is_unified_with_a_selected_one_later`.
