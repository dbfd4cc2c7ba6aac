# A merge missed an owner's conflict if only one side had the table of the owners

- **Found by:** A fuzzer that compares a partial merge and its remainder with one full merge.
- **Symptom:** One side created a table and declared it the owner of an existing one. Both sides changed different rows of one owner. A full merge mixed them, whereas it conflicted after a partial merge of the owners' table.
- **Cause:** Units were decided only for owner tables that both sides have.
- **Fix:** They are also decided if both sides have one of the owned tables. The owner's row stays, whichever side wins, since the other side has no version of it.
- **Test:** `rows_conflict_as_a_unit_if_only_one_side_has_the_table_of_their_owner`.
