# Bursts took a server above `--memory-mib 512`

- **Found by:** the test that sends every endpoint's largest requests at once.
- **Symptom:** With 8 threads on a loaded machine, a burst of all kinds of request peaked at 503 to 584 MiB.
- **Cause:** Forty simultaneous imports started about 80 blocking threads, and tokio keeps an idle one for 10 s after its last work. Each kept its stack
  and its partly used pages of the allocator, which `mi_collect` on another thread cannot free. The idle server had 404 MiB resident, and 271 once those
  threads had ended. The buffers that a stream's encoding and a merge of runs get without a check, 67 to 81 MiB, then did not fit.
- **Fix:** An idle blocking thread ends after 0.1 s. The same bursts peaked at 463 and 471 MiB.
- **Tried:** `page_full_retain=0` with `page_reclaim_on_free=-1` peaked at 542 MiB. `purge_delay=0` peaked at 486 and 501, and
  [slows large commits](memory-budget.md#the-allocator). A limit on the blocking threads was not tried, since blocking work may wait for other such work.
- **Cost:** Blocking work after a pause of 0.1 s starts a thread.
- **Tests:** `test_largest_requests_stay_within_limit`, `blocking_threads_end_with_their_burst`.
