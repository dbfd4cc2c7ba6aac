# Benchmarks of indexers and agents

## Problem

`zograph-bench` sent small commits and `/v1/read` requests. Real clients are indexers, whose commits read ranges and maintain an index, and agents, which
query, follow the feed and work on branches. An import of the full graph took 8 minutes, so three alternating runs of two builds were impractical.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The guard of an indexer commit | `equals` on a content hash needs the client to know the file's state. The most popular of 1.8 M files gets 67 of 1,000 commits a second, so nearly all of those would conflict, or the load would be closed-loop. A guard that always holds could not detect a server that ignores it | `less_than` on a generation, the time of the first attempt. About 1% of the commits are overtaken at 100/s. Each conflict must be justified by a logged commit of that file that was sent between the request and its response |
| Which edges to replace | A file has 148 references on average, so replacing them would change far more than 20 rows | Its imports, of which it has 13, and the calls of some symbols |
| The index | With it, small commits would not be comparable with earlier figures. Building it takes 157 s | The saved graph has it, and a run that does not need it drops it |
| Checking a query under commits | A second query at a stated version would compare the product with itself | The replay evaluates each query. Incoming edges and names come from one pass over the generator, for the queried symbols only |
| Checking 100 feed subscribers | Each could parse every row, but together they receive about 600 MB/s at 1,000 commits/s, by arithmetic | One parses, and the others must receive the same text |
| Reusing the graph | A backup and a restore into an emulator's memory need two copies of 42 GB. One running emulator keeps the changes of earlier runs, and an upgrade locks the old build out | Hard links to an emulator's data directory on a memory file system, then `zograph upgrade` on the copy |

The data directory has a cost. In one pair of runs at about 2,000 requests/s, the emulator used 209 µs of CPU for each request, against 126 µs from memory, and
neither had an overdue response. It can therefore only be slower than its profile, and `store_overdue_responses_per_commit` shows when it was.

The old `commits` waited for every write of the warm-up before it measured. That let a backlog drain, and split the time to recover from empty caches in two. The load is now continuous.

With no store latency and 16 GiB for `zograph load`, the import takes 211 s.

## Figures of commit 7664467

A release build on an otherwise idle virtual machine of 32 AMD EPYC cores. 400 servers with 2 threads and 256 MiB of cache serve 959 M rows in 41.7 GB. Each run starts with
empty caches, has 10 s of warm-up and 20 s of measurement, and resends a request for 15 s (`scripts/measure_scale.py`). No answer was wrong. Latencies are p50 / p99 in ms, of three runs.

| Case | Commits | The other load | Block gets per commit, reads included | Committer's cores |
|---|---|---|--:|--:|
| 100 indexer commits/s, 2,000 reads/s | 146 / 234, 147 / 236, 146 / 232 | Reads 29 / 84 | 32 to 33 | 0.7 |
| 1,000 indexer commits/s, 2,000 reads/s | 59 to 65% fail, and 11 to 12% conflict | Most reads fail | 12 to 13 | 1.4 to 1.5 |
| 100 small commits/s, 2,000 queries/s without aggregations | 173 / 1,058, 155 / 244, 158 / 254 | Lookups 73 / 5,236, 43 / 138, 43 / 135. Traversals 143 / 5,568, 86 / 296, 84 / 296 | 71 to 84 | 0.8 |
| The same with 3% aggregations | 200 / 602, 184 / 673, 196 / 599 | Lookups 7,082 / inf, 3,065 / inf, 2,052 / 12,233 | 107 to 118 | 0.4 to 0.5 |
| 100 small commits/s, 100 feed subscribers | 4,020 / 14,218, 4,230 / 14,178, 10,555 / 21,824 | Over half of the deliveries were missing 15 s after the last commit. 0, 2 and 1 takeovers | 49 to 58 | 1.1 to 1.5 |
| 100 small commits/s, 10 agents/s | 168 / 250, 167 / 267, 164 / 250 | Worst runs: fork 294 / 431, query 138 / 417, commit 198 / 346, merge from `main` 1,008 / 1,345, merge into `main` 399 / 768 | 24 to 26 | 0.4 to 0.5 |

- The host delayed the machine's CPUs for 219 s in total during the first round of the query and agent cases, against 8 s in the others.
- With aggregations, 16 to 27% of the emulator's responses were overdue, and with subscribers 36 to 74%. Those two rows show a collapse, but the emulator contributes to their latencies.
- 60 aggregations a second are enough to delay every other query by seconds. On 10 M rows and four busy cores, their p99 was 4.6 to 21 s while lookups had 0.15 to 0.42 s.
- The feed falls behind with few subscribers too. Four of them, with about the full graph's ratio of data to cache, lagged by 6 to 9 s (p50) within 9 s at 100 commits/s,
  with no overdue response. The probable cause is that each subscriber's server reads the previous value of every changed row from cold blocks.

## Each change at full size

The same machine size and method, with 2,000 reads/s beside the commits. No answer was wrong. [`docs/performance.md`](../docs/performance.md) has the latest figures.

| Commits per second | 7664467 | `7d774142`: the shared cache | `da14c072`: replicas also make the cold reads; single runs |
|---|---|---|---|
| 100 small | | 107 / 183, 106 / 187, 108 / 179; read p99 1,022 to 1,035 | 3,170 / 12,700* |
| 1,000 small | 413*, 490 and 449 a second land | 125 / 257, 110 / 180, 109 / 195; 4,007 / inf* under `perf`; 136 / 1,331 in three zones under `perf` | 109 / 186; 253 / 4,212* |
| Their committer's cores; block gets per commit | 1.8; 10 to 11 | 1.5 to 1.7; 0.06 | 0.8; 0.04 to 0.06 |
| 1,000 indexer | See above | 142 / 4,126, 141 / 3,191, 127 / 1,470, with refusals for 15 to 20 s | 108 / 180, with refusals for 10 s; 155 / 1,125* |
| 3,000 small | | 1,024 to 1,044 a second land | 2,484* a second land. Without reads 120 / 198 |

\* The host delayed the machine's CPUs for 100 to 220 s in total during that round. Each time, these were the first minutes after the import. They are disturbed
runs, but they show that a shortage of CPU sustains itself: refused reads were resent 300,000 to 520,000 times in 30 s.

With the shared cache alone, the committer's profile was flat: 22 to 28% in the kernel, 12% in the allocator, 9 to 12% in the table crate and 4% in the commit crate.
At `da14c072` the most frequent refusal of every run with reads was that of the limit on reads, although no follower used over 0.4 cores in the undisturbed runs.
One run of 2,000 queries/s without aggregations had lookups of 27 / 85 and traversals of 28 / 95. One run of 40,000 commits/s through 16 servers on 1 M rows
landed 32,708 a second at 318 / 2,380, with 7.7 cores in the committer.

At `374f93a5`, which limits the chunks that load at once and counts a follower's misses differently, block gets at 1,000 commits/s rose from 0.04 to 0.18 a commit,
and the read p99 from 1 s (one run) to 5 s. At 100 commits/s the read p99 fell from 1 s to 76 and 91 ms in two of three runs. The changes were not measured separately.

## A regression at full size

`6599e392` collapses at 1,000 commits/s from empty caches. [A later section](#the-full-graph) has each run. These are p99s in ms, three runs each, on different machines of one size:

| Beside 2,000 reads/s | `374f93a5`: commits | Reads | `6599e392`: commits | Reads | Cores of all servers |
|---|---|---|---|---|---|
| 100 small | 205, 186, 192 | 3,029, 76, 91 | 176, 190, 202 | 89, 91, 88 | 3.6 to 4.5 |
| 1,000 small | 183, 210, 206 | About 5,040 | inf, inf, 4,974 | inf, inf, 1,115 | 18.4, 17.5* |
| 1,000 indexer | 199, 186, 199 | 3,031 to 4,051 | inf, inf, 14,669 | 4,343 to 16,232 | 20.3, 22.2* |
| 3,000 small | 16,302, 11,040, 12,512 | Many fail | inf | 3,898 to 13,996 | 23.7 to 25 |

\* The second run reported almost no store requests, so its meter probably started late, and is left out.

**The cause has not been bisected.** Between the two commits are the new flow control (10664cb6), reads by rank without the committer's limit (36e317d0),
the [cheaper lookups and wake-ups](commit-cpu.md#wake-ups-allocation-and-lookups) (8330c037 to 2af0af0c), and a change of the generator (a03d49e8). None had run at full size by itself.

- The committer used at most 1.3 cores, but the generator's p99 lag was 0.3 to 3.7 s in all collapsed runs, so the machine lacked CPU. The host delayed its CPUs for only 5 to 30 s in a round.
- 49 to 72% of the commits of the first 5 s were refused at 1,000/s. The most frequent refusal was that of the commit queue in eight of nine runs.
- First suspect: a queue that overflows once now shrinks to what the previous 400 ms sequenced, which on a cold committer is near its minimum of 128. Resends then keep it full.
  That would also explain 40,000/s on 1 M rows, which has no reads and no block gets: 60% of the first 2 s were refused, and one run then reached a p99 of 238 ms in its last 2 s.
- Second suspect: the old limit refused most reads while the caches filled, which left the CPU to commits.

The next step is `small-1000` and `commits --rate 1000` on 10664cb6, on its parent and on 64e3dee5, and one run with a load that rises slowly.

## Figures of earlier releases

These stood in the manual until 0.3.0. A figure is one run on the `s3` profile unless its row says otherwise. † marks release 0.1.0. `6599e39` preceded release `d45d1a47`.
The other builds of zograph, and those marked ‡, preceded release `88436a9`: a commit took one store round trip instead of two, and a read of a cached, stated version none.

| Machine | Hardware |
|---|---|
| S | A virtual machine with 8 AMD EPYC cores and 32 GiB, which also ran the emulator and the generator |
| L | The same with 32 cores and 125 GiB |
| C | 400 servers on 16 virtual machines of 4 cores, with the emulator and the generator on others. User-space tunnels add a round trip of at least 2 ms, and saturate far sooner than a real network. The builds are without link-time optimization, and the benchmark takes `--server-urls` |

### The full graph

400 servers of one zone, each with 2 threads and 256 MiB of cache, serve 960 M rows and 2,000 reads/s. Each run starts with empty caches, and measures 15 s after
a warm-up of 10 s. A request that has not succeeded after 15 s of resending fails, and has infinite latency. These are three runs each on L at commit `6599e39`, which still has standbys.
The runs of 0.2.0 at 1,000/s alternated with them; its other figures are from separate runs. Latencies are in ms.

```sh
zograph-bench populate /dev/shm/graph --scale 1 --load-argument=--memory-mib=16384
python scripts/measure_scale.py --dataset-dir /dev/shm/graph --duration 15 --cases small-100 small-1000 indexer-1000 small-3000
```

| Offered commits | Target | Landed per second | p50 | p99 | Read p99 | 0.2.0 |
|---|---|---|---|---|---|---|
| 100/s | 115, 195 | All | **110, 111, 113** | 176, 190, 202: **missed once** | 89, 91, 88 | p50 155 to 160; p99 238 to 249; read p99 83 to 113 |
| 1,000/s | p99 220 | 279, 377, 998 | inf, inf, 199 | inf, inf, 4,974: **missed** | inf, inf, 1,115 | 443, 504 and 515 a second land; most reads fail |
| 1,000/s from [indexers](../docs/benchmarks.md#method) | The same | 551, 929, 990 | 13,935, 8,612, 5,001 | inf, inf, 14,669: **missed** | 16,232, 6,307, 4,343 | 59 to 65% fail |
| 3,000/s | p99 300 | 1,633, 2,541, 1,870 | 15,690, 10,330, 15,287 | inf: **missed** | 13,996, 3,898, 12,978 | Not measured |

**A start from empty caches at 1,000 commits/s beside these reads overloads the machine.** Commits are refused in the first 5 s, and only one of the six runs
recovered within its 25 s, after 16 s. Warm caches were not measured at that rate. At 100/s nothing is refused, the p99 of the first 5 s is 312 to 669 ms, and latency is normal after 3 s.
[`benchmark-workloads.md`](benchmark-workloads.md) compares this with an earlier build, which had a commit p99 of 210 ms at 1,000/s but refused many reads.

### One branch through 16 servers

The same builds and machine, three runs each, without reads. The command is `measure_scale.py --dataset-dir DIRECTORY --servers 16 --cases commits`, and the target is a p99 of 300 ms.

| Graph and arguments | Build | Landed per second | p50 | p99 |
|---|---|---|---|---|
| 1 M rows, `--rate 40000 --warm-up 2 --duration 6`, alternating | `6599e39` | 35,903, 31,163, 39,903 | 1,084, 910, 355 | 3,759, 4,257, 2,627: **missed**. About 60% of the first 2 s are refused |
| | 0.2.0 | 39,729, 40,125, 39,966 | 233, 239, 188 | 675, 428, 324, with no refusal |
| 960 M rows, `--rate 10000 --duration 8` | `6599e39` | 2,708, 2,585, 2,870 | 13,053, 13,051, 11,964 | inf: **missed** |

### Branches, loads and compaction

| Case | Target | Result | Machine and command |
|---|---|---|---|
| 1,500 forks at once through 100 servers | They finish | Not measured with this command | S `branches --servers 100 --forks 1500 --fork-concurrency 1500` |
| Fork of 960 M rows | p99 350 ms | 459 ms† | L `branches --scale 1` |
| Load of 2 M rows under 100 commits/s | 10 s | 2.5 s† | S `load` |
| 14 fragments into 1 under 50 commits/s | 100 of 100 | 100 of 100†, median 1.2 s | S `compaction` |

[Loads](../docs/load.md#measurements) have the import rate; the target is twice Kuzu's.

### Everything at once

`day --servers 400` runs 100 commits/s, 2,000 reads/s, 1,500 branches and the history checker, while it
loads 2 M rows, merges, compacts every table and collects garbage. A fault is a killed or paused server.
The targets are a commit p99 of 220 ms in every minute, 350 ms with faults, 1 GiB per server and 10 gets per commit.

| Rows | Machines | Faults | Worst minute's commit p99 | Largest server | Gets per commit |
|--:|---|---|--:|--:|--:|
| 240 M | C, for 2 minutes | None | 223 ms: **missed** | **660 MiB** | 22.8: **missed**. Most keys that commits and reads need are cold |
| 96 M | C, for 5 minutes | The committer, each minute | **222 ms** | | |
| 960 M† | L | None | 256 ms | 890 MiB | 21.1 |
| 960 M† | L | 69 | 555 ms | 901 MiB | |

Compacting 960 M rows took 288 s†. The largest server is the one that compacts, and `compact --parallelism` trades its memory against time.

In the manual's comparison with Delta Lake and Lance, 16 servers of 0.1.0 reached 9,959 commits/s with a p99 of 231 ms, and none failed.

### Request cost

For 30 days of release 0.1.0, at $0.005 per 1,000 puts or listings and $0.0004 per 1,000 gets:

| Load | Puts, listings and gets per commit | Cost |
|---|---|--:|
| 100 commits/s | 0.81, 0.04, 0.50 | $1,160 |
| `day --scale 1` without pause, so with compaction always running | 1.14, 0.14, 21.1 | $3,850 |
