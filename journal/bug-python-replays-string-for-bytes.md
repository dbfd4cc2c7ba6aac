# Python replayed the write of a string for one of bytes

**Found by** a model tester of the clients.

**How it showed.** After `"eA=="` was written to a `string` column, a write of `b"x"` with that write ID was reported as committed.

**Cause.** After `write_id_reused`, the client resends the plain form, so that the writes of earlier clients replay. That form is also the payload of
the string.

**Fix.** The client first reads the tables at the committed version. If a typed value belongs to a `string` column, the ID is reused. In any other
column both forms store the same value. A column that the commit has renamed or dropped gets its type from the commit's own definitions or the previous version. Taking it for a string
refused valid resends, as another model tester found.

**What remains.** If that version has expired or its branch is deleted, nothing shows the column's type, and the write replays.

**Cost.** Two reads after `write_id_reused`, if the write has typed values.

**Test.** `test_write_of_a_string_is_not_replayed_for_another_type`, `test_write_of_a_plain_date_replays_if_it_renames_the_table`.
