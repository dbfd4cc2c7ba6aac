# A table that 0.1.0 dropped and created again merges as one table (open)

- **Found by:** The developers, while they designed the [identity of tables](schema-identity.md).
- **Symptom:** The other side's insert into the old table merges into the new one, with no schema conflict. No row is lost.
- **Cause:** Format 1 derives a table's identity from its first name. Its stored state cannot be told from that of a table whose rows were deleted.
- **Why it is not fixed:** A conflict for that state would also refuse the valid merge after a deletion of all rows. Tables that format 2 creates have their own identities.
- **Test:** `test_recreated_table_conflicts_with_insert`, which is expected to fail.
