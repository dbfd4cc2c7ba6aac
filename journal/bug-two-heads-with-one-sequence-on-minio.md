# MinIO applied the swap of a killed committer after its successor's

**Found by** a model tester of the core, and by `answers_are_right_during_zone_faults_and_cluster_events`, which failed in 1 of 19 runs on MinIO 2025-01-20.

**How it showed.** After a committer was killed, servers saw two heads with one sequence and answered `damaged`. New servers lacked commits that the successor had acknowledged.

**Cause.** When the client of a put disconnects, MinIO releases the object's lock without waiting for the rename that commits the put (`WithDeadline` around `RenameData`).
A second put with the same `If-Match` then succeeds, and the first replaces it. With a busy disk and no zograph, MinIO lost 24 acknowledged puts in 31,584 races, and none in 21,573 without
the disconnection. SeaweedFS 4.18 lost none in 20,805. The tester found the same code in MinIO's source of February 2026; no later release could be run.

**Attempts to be safe on it.**

| Attempt | Result |
|---|---|
| Read the head back before acknowledging a commit | In 18,713 races on a saturated machine, a get right after the acknowledgement saw 235 replaced puts. Another 263 were replaced within the next 50 ms, so it misses over half |
| Never close the connection of a conditional put | Removes the disconnections that timeouts and hedges cause, but the kernel closes the sockets of a killed process. Kept for the opt-in |
| Wait before a takeover | Not built. The rename has no bound, and the successor cannot observe it |
| Delay the rename before the system call, to reproduce the fault | The late rename failed, because MinIO had removed its source. It has to stall inside the kernel |

A put that lands after its condition has become false is an unconditional write at an unknown time. No protocol in which processes share one head object survives that.

**Fix.** A process refuses MinIO at any version, unless it has `--allow-non-atomic-puts`. A start-up race would miss the defect on a quiet store, so the process recognizes MinIO by its
`Server` header or its request IDs, which a reverse proxy forwards. `check-store` also races 1,200 disconnecting clients, which finds the defect in other stores if they are busy enough. The fault tests run on the emulator and on SeaweedFS, with unchanged seeds and limits.

**What remains.** With the opt-in, or behind a proxy that removes those headers, commits can be lost.

**Cost.** Users of MinIO must move or opt in. Start-up sends no further request.

**Tests.** `tests/known_issues/test_minio.py`, `a_store_that_applies_an_abandoned_put_late_is_reported`, `a_dropped_swap_keeps_its_connection_only_on_a_store_with_non_atomic_puts`.
