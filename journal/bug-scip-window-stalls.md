# A SCIP index with a 128 MiB zstd window stalls beside reads

- **Found by:** a model tester who reviewed the [reservation of that window](bug-scip-window-outside-budget.md).
- **Symptom:** With `--memory-mib` 512 or 1024, two imports waited until two slowly read sorted streams ended. They held both permits,
  so other loads were `throttled`.
- **Cause:** An input above a sixth of class `job` is charged three fifths of the class, so that its threads never wait. No thread
  decodes an index while it is decompressed.
- **Fix:** An index is charged only the part of its window that exceeds the load's sort buffers, which are reserved and still unused.
- **Failed attempt:** Charging the whole window still stalled at 1024 MiB, where the buffers of the two loads hold 146 MiB.
- **Second fix:** An import still waited with its permit while that part did not fit, as beside those streams at 512 MiB. It is now `throttled`, and its client
  starts it again. The reservation stays, because without it each import allocates 128 MiB outside the limit.
- **Tests:** `scip_index_is_charged_only_its_window`, `scip_index_is_throttled_if_its_window_does_not_fit`.
