# The first answer to a write query can lack its rows (open)

- **Found by:** The simulator (seed 1024931), with a retention of 0.
- **Symptom:** A write query committed, but its server learned that only after a takeover, under 3 s later. Meanwhile the branch had been deleted and `gc` had run. The answer had `replayed: false`, no rows and `rows_expired: true`, which the manual describes only for a replay.
- **Cause:** A later attempt of the request that has committed gets what is still stored. A compaction, or `gc` for a deleted branch, erases the rows of an expired version even if their request is still waiting. The version and the counts are right.
- **Possible fix, not tried:** Erasing rows only after the longest duration of a request. A server can be paused for longer.
- **Not verified:** On real processes. The simulator keeps its assertion, so that seed still fails.
- **Expected to fail:** `later_attempt_of_the_request_that_committed_has_its_rows_after_a_compaction`.
