# A feed cursor of 0.1.0 skipped deletions after the upgrade

- **Found by** a model tester of the operator's tools. The cursor was inside a commit that gave a dropped table's name to
  another. It skipped deletions, or was refused for good.
- **Cause:** 0.1.0 listed the two tables one after the other, and later releases list them as one table, by key.
- **Fix:** such a cursor, recognised by its checksum, finishes its commit in the order of 0.1.0. So do the cursors that follow
  it within that commit.
- **Cost and limits:** that one commit reads as it did in 0.1.0, where the deletions of the old table can follow the writes of
  the new one.
- **Tests:** `format/name_hashes.rs`: `feed_cursor_inside_a_replacement_of_a_table_continues_exactly`.
