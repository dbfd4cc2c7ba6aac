# An export with a row near the size limit could not be loaded

- **Found by:** A model tester of the clients.
- **Symptom:** The load of an export was refused with `limit_exceeded`, and wrote nothing.
- **Cause:** An export writes the defaults of later columns, which the stored row omits and a load counted against 1 MiB. The text of a
  list of dates can also exceed the 8 MiB of a record, although the stored list fits a row.
- **Fix:** A row that exceeds the limit is encoded again without the values that equal their defaults, which every release decodes.
  The limit of a text record follows the table: the longest text of one stored byte, times the bytes of a row and its defaults.
- **Cost:** Any write can now store such a row. In a table with a list of timestamps, a chunk of text can have 34 MiB instead of 8,
  or up to twice that with large defaults. The number of its list elements, which take far more memory, has the same bound as before.
- **Test:** `load::large_exports`.
