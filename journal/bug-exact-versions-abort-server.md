# Concurrent pins of an earlier version aborted a server

- **Found by:** a model tester of the core.
- **Symptom:** 60 pins or merges of a version in a large segment of the log grew a server with 2,048 MiB to 2,870 MiB, and aborted
  it.
- **Cause:** Each request replayed the segment into memtables of its own, without a lock or a reservation.
- **Fix:** The exact replays of a branch run one at a time, concurrent callers of one version share the result, and the snapshot
  holds a reservation.
- **Cost:** Pins, tags, forks, restores and merges of different earlier versions of one branch wait for each other's replays.
- **Test:** `test_concurrent_pins_stay_within_limit` in `tests/known_issues/test_memory.py`.
