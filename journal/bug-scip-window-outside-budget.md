# The zstd window of a SCIP index was outside the memory limit

- **Found by:** the developers, when they [reserved the windows of loads](bug-footers-and-windows-outside-budget.md).
- **Symptom:** Each import could allocate 128 MiB without a reservation.
- **Cause:** An index was decompressed before the import had its memory for decoding.
- **Fix:** `ScipIndex::open` reserves the window like a load. An import without a job has no permit that would bound the threads that wait,
  so a server runs an index with a window above 8 MiB as a job.
- **Cost:** Such an index is a job even if it is small.
- **Test:** `large_window_of_scip_index_is_reserved`.
