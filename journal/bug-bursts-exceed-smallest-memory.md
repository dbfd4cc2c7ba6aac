# Bursts take a server above `--memory-mib 512` (open)

- **Found by:** the test that sends every endpoint's largest requests at once.
- **Symptom:** With 8 threads on a loaded machine, a burst of all kinds of request peaked at 516 to 584 MiB in four of four runs. Before
  the fixes of [streams](bug-streams-of-nodes-abort-server.md) and of [the allocator](bug-allocator-page-map-grows.md), three of five runs
  ended at 517 to 545 MiB, two of them at an earlier burst. With 2,048 MiB as the data limit, three of three runs now pass.
- **Cause:** Not established. Only 112 MiB remain for what nothing reserves: stacks, connections and the allocator's free blocks.
- **Test:** `test_largest_requests_stay_within_limit` in `tests/known_issues/test_largest_requests.py`, an expected failure that depends
  on timing.
