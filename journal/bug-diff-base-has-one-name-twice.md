# A diff after a partial merge drops a table that exists

- **Found by:** A model tester of partial merges.
- **Symptom:** Both branches had dropped `Note`, and a partial merge took the source's new `Note`. The diff then dropped `Note` and deleted its row.
- **Cause:** The dropped table kept its old base, so the combined base had two tables of one name.
- **Fix:** A name also selects the table that both sides have dropped. In the old state of a diff, a second table of one name gets its name on the `from` side, or is omitted.
- **Cost:** None.
- **Test:** `diff_after_a_partial_merge_of_a_recreated_table_drops_only_the_old_one`.
