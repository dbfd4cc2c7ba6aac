# A table that 0.1.0 dropped and created again merges as one table

- **Found by:** The developers, while they designed the [identity of tables](schema-identity.md).
- **Symptom:** The other side's insert into the old table merged into the new one, with no schema conflict. Conversely, after `compact --drop-tombstones`, a table with two names was refused as possibly created again.
- **Cause:** Format 1 derives a table's identity from its first name. Purged tombstones were the only evidence that was used, and a compaction leaves that too.
- **Fix:** A table counts as created again if an ordinary commit that no base has removed all its rows without tombstones, and an ordinary commit of format 1 then wrote its definition. A row that is older than the base proves that there was no drop (`merge/reused_ids.rs`). If one commit did both, or a later one overwrote these traces, the retained commits before the upgrade show the drop.
- **Cost:** Such a merge is refused until one side drops the table. So is one whose side deleted all rows, changed the table under 0.1.0, and purged those tombstones.
- **Open:** Once those commits have expired, only the log remains, and it has no mutations. A drop, a creation and a replacing load then leave the same rows, versions and log entries as two writes and that load, so no check can tell them apart. `test_recreated_and_reloaded_table_conflicts_after_expiry` is expected to fail.
- **Test:** `test_recreated_table_conflicts_with_insert`, `test_retained_commits_show_a_recreated_table`, `test_table_that_lost_its_rows_without_a_drop_merges_with_insert`, `test_renamed_table_merges_after_compaction_drops_tombstones`.
