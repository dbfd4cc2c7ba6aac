# Rooflines

For each target: what bounds it, and how to judge the figure in
[docs/performance.md](../docs/performance.md) against that bound. The bounds here are computed from
the code and the store's latencies, not measured. CPU costs per unit come from the entries cited.

## Units

On the emulator's `s3` profile a put (P) takes 50 ms at p50 and 200 ms at p99, a get (G) 20 and 100 ms,
and a listing (L) 40 and 200 ms. A request moves 90 MB/s, and a prefix takes 3,500 writes and 5,500
reads a second. Latencies are lognormal and independent, so medians do not add. This table is a Monte
Carlo sample of 40,000 chains (3,000 for 64 and 128 gets). Each request is hedged at its p90, as the
[store layer](store-hedging.md) does.

| Chain | p50 ms | p99 ms | | Chain | p50 ms | p99 ms |
|---|--:|--:|---|---|--:|--:|
| G | 20 | 74 | | 2 P, not hedged | 108 | 305 |
| 2 G | 44 | 117 | | 2 P | 108 | 258 |
| 3 G | 69 | 153 | | G + 3 P | 192 | 370 |
| 5 G | 119 | 221 | | G + 4 P | 251 | 452 |
| The slowest of 4 G | 40 | 89 | | 5 P | 285 | 498 |
| The slowest of 64 G | 74 | 114 | | 4 G + 3 P | 266 | 455 |
| The slowest of 128 G | 81 | 119 | | 4 G + 5 P | 383 | 609 |

Two rules follow. A wide fan-out costs about four sequential gets, whatever its width. And a p99 can
be below its row here, where the code hedges earlier than p90; a p50 hardly can.

2 P is 21 ms at p50 on `s3-express`, and 321 ms on `one-write-per-second`. The emulator's timers add 1
to 2 ms to each request.

## [Commits](../docs/performance.md#commits)

**100 small commits a second through 400 processes.**

| | Bound |
|---|---|
| Round trips | 2 P, the intent and the swap, and one hop to the committer. Batching adds half an intent spacing (10 ms) and the rest of the swap in flight (about 25 ms). Head probes take off about 20 ms |
| Bytes | About 1.7 KB of compressed log per commit, written up to three times. 20 µs of transfer each |
| Requests | At most 50 intents and about 35 swaps a second, hedges included, so 0.85 puts per commit |
| CPU | 250 µs per commit on the committer and about 100 µs per store request: under a tenth of a core |

Compare the p50 with 108 + 10 + 25 − 20 = 123 ms. The number of processes is in no term. Whatever
exceeds the [latency model](commit-latency.md), which has free CPU and network, is the cost of real
processes. Going below 2 P needs rows in the head, which the head's size limit rules out.

**The same at full size, with reads, 1,500 branches, a load and a compaction.** A commit checks six
endpoints, of which about three miss the cache, concurrently. That adds the slowest of 3 G: 147 ms at
p50 and 305 ms at p99 with 2 P. Compare the gap to the small graph with those 39 ms
([validation-reads.md](validation-reads.md)). Idle branches make no request, and jobs send bulk
transfers through a separate limit, so neither is in the bound. A p99 that varies between minutes is
therefore contention for CPU. Memory is bounded by the sum of its limits: 256 MiB of cache, two
memtables of up to 96 MiB, 192 MiB of idle branches and 128 MiB of request bodies are 768 MiB, before
the buffers of a compaction. The 1 GiB target has little slack on a server that does everything.

**The throughput of one branch.** The store is not the limit: its request rate does not depend on the
commit rate, and 50,000 commits/s are 85 MB/s over several concurrent puts. The sequencer is serial, and
inserts 17 memtable entries per commit at about three cache misses each. At 100 ns a miss that is 5 µs,
or 200,000 commits/s; it takes 13 µs ([memtable.md](memtable.md#the-serial-stage)), or 77,000. The
parallel 250 µs allow 4,000 commits/s per core of the committer. Compare the ceiling with the smaller of
1 / serial time and 4,000 × cores. Below it, latency should stay that of 100 commits/s plus the transfer
of an intent: 4 ms at 10,000/s.

**Overload.** A refusal needs no store request. If it costs r and a commit c on the committer's cores,
offering k times the ceiling leaves the share (1 − k r / c) / (1 − r / c) for commits. To keep 90% at
k = 10, r must be below c / 90, about 3 µs, which is less than reading a request from a socket. So the
target can be met only if the senders refuse, on other cores. The committer's own server still refuses its
share: with N servers, k r / (N c) of its time. At r = 50 µs and c = 170 µs, 90% needs N above 30, or cores to spare.
Recovery takes the 600 ms of queued work, and a limit no longer binds once the load has fallen: compare with 1 s.

**No connections between servers.** Put the request, list, get it, put the intent, swap, get the head:
3 P + L + 2 G, or 267 ms and 491 ms. Overlapping listings and polls see an effect before its response
arrives, so the measured figure can be lower. Each commit costs at least one put more.

**Increments of one row.** The sequencer evaluates a conflicting request again in memory, so the round
trips are those of any commit. The serial time grows by one evaluation, tens of µs, which is a few
percent of one core at 1,000/s. Compare with the figure for small commits; any gap is a defect.

**Replacing a file's 2,000 rows.** 2 P, and about 50 ms of CPU at the 25 µs per row of a small commit.
The intent of about 300 KB adds 4 ms. With cold keys, the prefetch adds one wide fan-out per level of
the tree (80 ms each), not a get per key. Compare with 160 ms warm and 240 ms cold, at p50.
Replacements of one file are serial, so its rate times the evaluation must stay well below 1 ([commit-cpu.md](commit-cpu.md#replaced-files)).

**A write or a status call on an idle branch.** Get the head, claim the role, put the intent, swap:
G + 3 P, or 192 ms and 370 ms. The checkpoint, at most 16 intents and the schema load during the claim.
Cold rows add up to 3 G. Putting the intent during the claim would save a put only if the state had
loaded by then, which takes as long as the claim.

**After a long history.** A commit looks its ID up in filters, which are cached up to about 100 M IDs
and then cost one G. A tree has a logarithmic number of runs, read concurrently, so history makes a cold
read wider and not longer: from one run to six, at most 40 ms. The bound on the ratio is 1 for commits,
and that 40 ms over the whole time for a cold start ([cold-start.md](cold-start.md)).

## [A failed committer](../docs/performance.md#a-failed-committer)

| Step | Killed | Paused or cut off |
|---|--:|--:|
| The first look at the head | 0 | 300 ms |
| The head must stay unchanged | 0 | 500 ms, or 800 ms if pings are answered |
| The stagger, shortest with many waiters | 0 to 500 ms | 0 to 500 ms |
| Probe intents, read the head, swap, then commit: about 4 G + 3 P | 270 to 460 ms | 270 to 460 ms |
| Replay the log, and evaluate the queue, at 1,000 commits/s | 100 to 300 ms | 100 to 500 ms |
| Total | 0.4 to 1.3 s | 1.2 to 2.6 s |

Compare the slowest write with the upper totals. A client that had sent its write to the paused server
waits for its own resend delay of 2 s instead, and then for a commit. Most of the time is timeouts, which
trade against deposing a slow committer. The stagger lets 0.8 swaps fail per takeover on average, at
any number of waiters ([takeover.md](takeover.md)).

## [Reads](../docs/performance.md#reads)

**The latest version, warm.** One get of the head must start after the request arrives: G, plus the
wait for the next shared read, at most 4 ms. Compare with 22 ms at p50. The p99 is below G's, because
any later overlapping read also serves. Only a lease could remove the get, and safety must not depend on
a clock.

**A stated version, warm.** No request. 20,000 reads a second leave 50 µs each. A lookup takes 4 µs and a
scan of 100 entries 34 to 53 µs ([block-cache.md](block-cache.md)), and the rest is the socket, HTTP and
JSON. A page is about 20 KB of JSON, so the target is 400 MB/s from one core. A server that only sends that
much takes 22 to 32 µs ([read-path.md](read-path.md#second-pass)). For rate and p99 together:
in an M/M/1 queue the p99 is 4.6 × service time / (1 − utilization), so 2 ms at 20,000/s needs a
service time under 45 µs, and no pause of the scheduler.

**A new process.** Two puts check the store (128 ms and 274 ms), while the state or the peer secret
loads. Then come the head, and up to three gets for a cold key: manifest, index, block. Compare with
the check and 3 G, 203 ms and 365 ms, plus the start of the process. Under 0.5 MB is read, at any data
size. A later cold key takes 2 to 4 G with its head read: 44 to 94 ms at p50, and 117 to 188 ms at p99.
A read that is forwarded to the committer skips the gets that the committer has cached.

## [Branches, loads and compaction](benchmark-workloads.md#branches-loads-and-compaction)

**A fork.** The pin is a commit on the source (2 P). Meanwhile the new branch's head is read and
created, and the source's memtables are written (G + 2 P). Then the fork commits (2 P). Compare with
G + 4 P and the slower of two chains, about 300 ms and 500 ms. Bytes and CPU are those of one checkpoint
of the source, at any data size.

**A merge of 1,000 rows.** Open the source, the target and the base (about 4 G), pin the idle source
(3 P) while its changes are read, and commit (2 P): 383 ms and 609 ms. The committer evaluates 1,000 rows
in about 25 ms, plus a fan-out if they are cold.

**Compacting 14 fragments under writes.** The job opens, requests a checkpoint, publishes and closes, with one
commit each, and the checkpoint takes two commits and two puts. With reading and writing once, that is
15 P + 2 G: about 1 s for a small table. No step validates against
concurrent commits, so the bound on repeated work is zero ([compaction.md](compaction.md)).

**Loading 2 M rows.** 3.3 µs of CPU per row ([load-sort.md](load-sort.md)) is 6.6 s, or 0.8 s on 8 cores.
The output, about 80 MB, takes 0.1 to 0.2 s over concurrent puts. Opening the job, uploading and
publishing are 5 P or more in sequence. Compare with 6.6 s / cores + 0.5 s.

**The first import, and a full compaction.** Both are bound by CPU. An import can reach 300,000 rows/s
per core, or 4.8 M on 16, if one pass per input can cut 170 bytes a row fast enough: 0.8 GB/s. A
compaction takes 0.5 to 0.6 µs per entry and an edge has two, so about 1 M rows/s per core. At 40 stored
bytes a row, a range that alternates between a transfer at 90 MB/s and CPU does about 0.5 M rows/s. A
server runs 7 ranges at once to bound its memory, so compare it with 3.5 M rows/s, not with its cores.
