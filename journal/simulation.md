# Simulation

## Problem

The failures that matter need several faults at particular moments: a swap that lands after its
timeout, during a takeover, while a copy of the request is still in a proxy. Real processes reach
few such schedules per hour, and cannot repeat one.

## The scheduler

| Option | Outcome |
|---|---|
| `turmoil` or `madsim` | Not built. They simulate sockets, and the store and the transport are already traits. `madsim` replaces tokio in every dependency |
| Tasks on a paused current-thread tokio runtime | Rejected on reading its source. It cannot pause or kill a group of tasks, it has one fixed order, and `watch` wakes receivers in a random one |
| Our own task list, with tokio only for timers | Chosen: about 200 lines. The seed picks the next runnable task, and a pause or a crash is a flag on the process |

Sorting the woken tasks was meant to hide the order of `watch`. It did until collection was added:
a collector awaits several head reads inside one task, where the order of wakeups decides which
continues first. The determinism test failed, and 32 of 301 seeds gave different traces on a second
run. Tokio's generator can be seeded only under `tokio_unstable`, which would apply to the whole
build. The commit crate now waits on a 50-line `Observable` where one task may hold several waiters,
and 301 of 301 traces are equal.

## The oracle

A general linearizability search is not needed, because the log gives the order of the commits. The
checker replays the clients' own payloads in that order on plain maps. Two details make it exact:

- Each write's message is the index of its call. The message is not part of the payload's digest, so
  the log tells which of several calls with one write ID committed. That decides "a refused call
  never commits" and the `replayed` flag.
- The simulated store knows the head's version at the start and the end of each call. A read or a
  refusal must be justified by a version in that window, which is stricter than comparing it with
  acknowledged writes.

Each run enables a random subset of the faults and operations. Queues of 1 to 8 requests,
checkpoints after 4 intents, blocks of 4 rows and a retention of 0 make the rare paths common. The
ledger's generations were a constant 6 MiB, which no run filled; their size now follows the queue's.

## Faults found

None lost data or committed a write twice.

| Fault | How often | Fix |
|---|---|---|
| A load that resent its own write after a lost reply reported `replayed` | 1 of 3,000 seeds | A job's writes share one request nonce |
| A job paused past its timeout lost its files to a collector, and failed with `damaged` | A scripted scenario; 1 of several thousand seeds | A job that meets a missing file reports its abort, if it was aborted |
| After a pause, a server's median put latency was 5 s, and it waited 17 s before it looked for its reply | 1 of several thousand | The medians that timers derive from are limited to 500 ms |
| A fork that crashed between its first file and its head left a file that no collector could find | 1 of 2,000 | The head comes first |
| A collection kept the intents that the head lists from before its checkpoint | 108 of 1,500 | They are no roots |
| One throttled step failed a whole collection | 5 of 1,500 | Such steps wait for the queue |
| A takeover missed a durable intent whenever one get was slow | A scripted scenario | Its probes are hedged |

## Checks that were wrong

| Check | Why | Replacement |
|---|---|---|
| Every server commits within 15 s after healing | With a queue of 1 on a store that takes one swap a second, the waiting clients exceed the capacity: 4 of 3,000 seeds | The limit is unchanged. That store gets a queue of at least 8 |
| No job waits forever | A process with a wall clock a day ahead, and no sample of the store's clock, gave a job a deadline a day away. `Store::open` always takes a sample | Processes take the sample. 30% of runs skip it, with clocks wrong by 30 s, since safety must not depend on it |
| The last collection and status calls succeed at once | The committer's own merges can fill a queue of 1 | They are sent again after `throttled`, and after no other error |
| A merge is `version_expired` only if its source version can be | The base of a deleted branch is not kept, even if a pin keeps the merged version | Allowed only if the source was deleted and the base is past its retention |

## The long run

Seeds 0 to 99,999 took 14 minutes on 16 threads of a busy 32-core machine, in the development
profile: 95 ms of CPU each. That is more than the few tens of milliseconds that were the aim. A run
without loads, compaction, collection and the final verification took 70 ms.

| Event | Count |
|---|--:|
| Calls | 14,823,437 |
| Commits | 3,052,417 |
| Crashes, pauses, partitions, outages and clock jumps | 3,576,816 |
| Faults of single store requests | 55,498,957 |
| Takeovers | 366,935 |
| Intents finished, and undone, by a takeover | 342,572 and 41,292 |
| Duplicate attempts, and attempts older than the ledger | 426,319 and 450,962 |
| Jobs aborted for missing heartbeats | 61,468 |
| Compactions, and collections | 65,642 and 103,895 |
| Exclusive evaluations | 528 |
| Reads repeated after a missing file | 502 |

Nine seeds failed. Five were the wrong check on merge bases above. Four were one more throttled
step, the collector's fence of an abandoned fork or its abort of a dead job; both now wait. All nine
pass after those two changes, and so did seeds 100,000 to 109,999 on the code that followed. The
100,000 were not run again.
