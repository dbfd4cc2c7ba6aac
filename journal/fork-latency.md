# Forks and lone commits

## Problem

A fork took 260 ms at p50 and 721 ms at p99, against a target of 350 ms. A write to an idle branch took 346 ms at p99, against 280.
And 1,500 simultaneous forks through 100 servers did not finish.

The timelines below come from `--log-level=info,zograph_store::request=trace` under `zograph-bench branches` and `idle`.

## A fork's round trips

| | Before | After |
|---|---|---|
| The name is unused | The head, then the marker and `main` | All three at once |
| The first head | After the source is loaded. Not probed; hedged after 1 put latency | At once, if the last head seen of the source has the version. Probed; hedged after 0.5 |
| The marker, and the file of the source's memtables | After the head | The same, hedged at p55 instead of p90 |
| The source's state, then the pin | Beside those | The same |
| The intent and its swap | After all of them. Repeated after 1 put latency | The same, put twice at once |

That is four round trips in sequence instead of five or six. The rest are needed: a marker before its head would claim a loss, a file
before its head could never be collected, and the collection model loses a fork's files if its swap overlaps the pin.

**The p99 was not round trips.** The slowest forks were the first after the data had been committed. Each replayed that log tail, for
160 to 300 ms of CPU, and wrote 4.5 MB. The committer now takes a checkpoint once the memtables have 4 MiB and have stopped growing. A plain
lower limit would have multiplied the checkpoints of a steady load. A fork *during* a burst still pays for up to 96 MiB.

| `branches`, `s3`, 4 or 8 cores | p50 / p99, ms |
|---|---|
| Before | 273 / 672 |
| The checkpoint, the concurrent reads, the early claim and its probes | 222 / 358 |
| Also the earlier hedges of the head and the intent; four runs | 215 to 218 / 346 to 356 |
| Also puts hedged at p55, and the intent put twice at once; four runs | 201 to 209 / 324 to 330 |

The last row costs one put per fork, and 0.2 per commit without peer connections, where it gains nothing.

The slowest merges, at 560 to 640 ms, rebuilt their base from 230 intents. A window of 32 gets that waited for its oldest took 270 ms
for them; now any get that ends starts the next. Three runs of 100 merges then had a p99 of 408 to 412 ms.

## Lone commits

The path is the head, then the log beside the claim, then the schema, an index, the blocks and the intent. Most of the gain came from reading
[all cold keys in one round](commit-tail.md). The schema is now read while the claim is in flight. In virtual time, which has no cold keys:

| Lone commit on `s3` | p50 / p99 | puts |
|---|---|--:|
| Before | 156 / 271 | 5.1 |
| **The first intent repeated after 0.5 put latencies** | 151 / 257 | 5.5 |
| Also the claim hedged after 0.5, and every repeat after 0.5 | 149 / 244 | 6.3 |
| Before, with intents probed by gets | 146 / 249 | 4.9 |

The third row exceeds the limit of 6 puts. Evaluating the request once during the claim, to fill the cache, was not built: it would
save only the 15 ms by which the claim outlasts the log.

On sockets, `idle --requests 500` has a write p99 of 225 to 240 ms, and 268 ms at scale 0.0001, where it was 346. At scale 0.1 it is
187 / 313, because indexes and blocks are cold, and on `s3-measured` 209 / 337. Status calls have 225 to 233 ms on `s3`.

An epoch that has had only maintenance requests now ends as early as one with a lone commit.

## 1,500 forks at once

`branches --servers 100 --forks 1500 --fork-concurrency 1500`, with the emulator and the generator, on 8 cores.

| | Result |
|---|---|
| Before | Not finished after 200 s |
| The faster fork | Forks time out after 24 s; `main` changes its committer five times. Connects fail for lack of ports within 3 s |
| At most 16 probes in flight per process, and 2 listings per idle inbox | The same, at 13,000 to 15,000 connections and 75% system time |
| 800 forks in flight, by the generator's limit | All finish in 31 s, with 13,000 connections; the p99 of commits beside them is 12 s |
| 400 forks in flight | All finish in 8.4 s, with 6,000 connections |
| 1,500 in flight, with the limit below; three runs | All finish in 11, 16 and 18 s, with 10 swaps and about 50 requests each. The machine is saturated, and commits beside them have a p99 of 1.4 to 5.6 s |

The budget for hedges and retries held. What was unbounded was connections: HTTP/1.1 needs one for each request in flight, a slow swap had a
probe every 5 ms whether or not the earlier ones had ended, and a fork has up to ten requests at once. The system time is probably
the kernel's search for a free port; I did not profile it. So probes are bounded, except the one that follows a failed swap, and a process
runs four forks at once. The others wait, and get `throttled` after 10 s. A fixed four would be 18 forks a second on any machine, and a
limit per thread fails when servers share cores. So each fork that has queued and then finished within 0.75 s raises the limit by one, up to
64, and each other lowers it.
