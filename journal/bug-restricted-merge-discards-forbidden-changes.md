# A merge with row rights discards changes of forbidden tables

- **Found by:** A model tester of rights.
- **Symptom:** A token forked `release`, deleted its new rows of a forbidden table, and merged the fork into `main`. Later merges of `release` brought nothing, and merges into it deleted the rows.
- **Cause:** No forbidden row of `main` changed, but `release` became an ancestor of all tables.
- **Fix:** If the log of the new ancestors names a forbidden table or has a partial merge, the merge is recorded as a partial merge of the permitted tables. A partial merge with row rights records only permitted tables.
- **Rejected:** A refusal would also hit a source that has only undone its own change of a forbidden table.
- **Cost:** Such a merge reads the log of its new ancestors. After one that is recorded as partial, a deletion without `force` refuses its source.
- **Test:** `merge_with_row_rights_discards_no_change_of_a_forbidden_table`.
