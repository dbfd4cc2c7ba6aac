# An export with a row near the size limit cannot be loaded (open)

- **Found by:** A model tester of the clients.
- **Symptom:** The load of an export is refused with `limit_exceeded`, and writes nothing.
- **Cause:** An export writes the defaults of later columns, which the stored row omits and a load counts against 1 MiB. The text of a
  list of dates can also exceed the 8 MiB of a record, although the stored list fits a row.
- **Fix:** None was tried. Either needs a change of a documented limit, which also bounds the memory of a load.
- **Test:** The two tests of `load::large_exports`, which are expected to fail.
