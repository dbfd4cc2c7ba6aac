# Measurements of earlier builds

This is the page of figures as it was before the [shared cache](shared-cache.md) and the [replicas](replicas.md) were finished. Many rows describe mechanisms that no longer exist: staged
intents, standbys and followers. [`docs/performance.md`](../docs/performance.md) has the current figures.

Unless a row says otherwise, a figure is one run of [`zograph-bench`](../docs/benchmarks.md), a release build,
on the emulator's `s3` profile: puts take 50 ms (p50) and 200 ms (p99), gets 20 and 100 ms. Load is
open-loop, latency includes retries, and every answer is verified; no run below found a wrong one. A
commit changes 10 rows in 3 tables. Nothing was measured on a cloud store.
[`journal/rooflines.md`](rooflines.md) has the limit of each figure.

| Machine | Hardware |
|---|---|
| S | A virtual machine with 8 AMD EPYC cores and 32 GiB, which also ran the emulator and the generator |
| L | The same with 32 cores and 125 GiB |
| C | 400 servers on 16 virtual machines of 4 cores, with the emulator and the generator on others. User-space tunnels add a round trip of at least 2 ms, and saturate far sooner than a real network. The builds are without link-time optimization, and the benchmark takes `--server-urls` |

Machines of one size differ in speed by up to a factor of 2. The graph has 1 M rows unless `--scale`
says otherwise; `--scale 1` is 960 M rows in 70 tables, stored in 38 GB. Marked figures have not been measured on the current code:

| Mark | Build |
|---|---|
| ‡ | An earlier build with [staged intents](../docs/format.md). A commit took one store round trip instead of two, and a read of a cached, stated version none instead of one. On a heading, the mark covers every figure of that section that has no other |
| † | Release 0.1.0 |

## Commits

Three runs each on L at commit `8d270e4`, without link-time optimization, alternating with commit `88436a9`, which stages intents. Latencies are in ms.

| Case | Target | p50 | p99 | p50; p99 of `88436a9` | Command |
|---|---|---|---|---|---|
| 100/s through 400 processes, with 0.85 to 0.87 puts each | 80, 150; 1 put | 108, 109, 108: **missed** | 192, 183, 188: **missed** | 70, 72, 71; 127, 127, 132 | `commits --servers 400 --duration 30 --read-rate 100` |
| 10,000/s | p99 180 | 117, 118, 115 | 190, 189, 182: **missed** | 68, 69, 70; 124, 126, 136 | `commits --servers 16 --rate 10000 --duration 10` |

A commit waits for two puts in sequence: its intent, and then the swap of the head. Staging overlaps them, but a lost intent then undoes an acknowledged commit with no error.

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
| 1,000/s from [indexers](../docs/benchmarks.md) | The same | 551, 929, 990 | 13,935, 8,612, 5,001 | inf, inf, 14,669: **missed** | 16,232, 6,307, 4,343 | 59 to 65% fail |
| 3,000/s | p99 300 | 1,633, 2,541, 1,870 | 15,690, 10,330, 15,287 | inf: **missed** | 13,996, 3,898, 12,978 | Not measured |

**A start from empty caches at 1,000 commits/s beside these reads overloads the machine.** Commits are refused in the first 5 s, and only one of the six runs
recovered within its 25 s, after 16 s. Warm caches were not measured at that rate. At 100/s nothing is refused, the p99 of the first 5 s is 312 to 669 ms, and latency is normal after 3 s.
[`journal/benchmark-workloads.md`](benchmark-workloads.md) compares this with an earlier build, which had a commit p99 of 210 ms at 1,000/s but refused many reads.

### One branch through 16 servers

The same builds and machine, three runs each, without reads. The command is `measure_scale.py --dataset-dir DIRECTORY --servers 16 --cases commits`, and the target is a p99 of 300 ms.

| Graph and arguments | Build | Landed per second | p50 | p99 |
|---|---|---|---|---|
| 1 M rows, `--rate 40000 --warm-up 2 --duration 6`, alternating | `6599e39` | 35,903, 31,163, 39,903 | 1,084, 910, 355 | 3,759, 4,257, 2,627: **missed**. About 60% of the first 2 s are refused |
| | 0.2.0 | 39,729, 40,125, 39,966 | 233, 239, 188 | 675, 428, 324, with no refusal |
| 960 M rows, `--rate 10000 --duration 8` | `6599e39` | 2,708, 2,585, 2,870 | 13,053, 13,051, 11,964 | inf: **missed** |

### Other commit loads‡

Three runs each on L at commit `d3f26a7`, alternating with release 0.1.0. Cases of up to 1,000 commits/s through up to 400 servers ran side by side,
on 4 to 16 cores each. Latencies are in ms.

| Case | Target | p50 | p99 | p99 of 0.1.0 | Command |
|---|---|--:|---|---|---|
| 100/s through 400 processes on `s3-measured` | 95, 170 | **81** | **134, 137, 132** | | `commits --servers 400 --duration 40 --read-rate 100 --profile s3-measured` |
| Through 2,000 processes on `s3` | 80, 150 | **73** | **144, 139, 143** | | `commits --servers 2000 --duration 40 --read-rate 100` |
| No connections between servers | p99 350 | | **324, 325, 335** | 385, 398, 392 | `commits --servers 400 --duration 30 --store-only` |
| 1,000/s that increment one row | p99 150 | | **123, 131, 130** | 193, 206, 207 | `commits --servers 16 --rate 1000 --kind increment` |
| 40,000/s | p99 250 | | 398, 358, 354: **missed** | 309, 293, 299 | `commits --servers 16 --rate 40000 --duration 6 --warm-up 2` |
| Write on an idle branch | p99 280 | | **237, 229, 258** | 353, 378, 313 | `idle --requests 100` |
| Status call on an idle branch | p99 280 | | **193, 230, 204** | 355, 309, 360 | The same run |
| Fork | p99 350 | | **320, 323, 318** | 970, 1,005, 772 | `branches --forks 100 --merges 12` |
| The slowest of 12 merges of 1,000 rows, under 100 commits/s | 600 | | **288, 280, 388** | 458, 676, 455 | The same run |

These single runs are without link-time optimization. [`journal/commit-tail.md`](commit-tail.md) names their builds.

| Case | p50, p99 in ms | Machines, and arguments of `commits` |
|---|---|---|
| 100/s through 400 servers on several machines | 82, 150: **just missed**; `s3-measured` 93, 145 | 5 of 4 cores, round trips of 3 to 5 ms: `--server-urls URLS --duration 100` |
| The same through 2,000 | 86, 147: the p50 is **missed**; `s3-measured` 93, 151. The p99 is 203 while the servers are new | With `--warm-up 60` |
| 100/s on 96 M rows, with 4.9 gets of cold keys for each | 113, 188: **missed** | S: `--servers 400 --scale 0.1 --warm-up 20 --duration 100` |
| 100/s on `s3-express`, three runs; the target is a p99 of 35 | **17, 30 to 33** | 3 cores of L: `--servers 16 --profile s3-express --duration 15` |

**Limits.** The rate of one branch is limited by the committer's CPU, and not
by the store. A committer with six cores reaches 26,600 to 29,400 commits/s, against 33,300 to 36,500 for 0.1.0 (two runs each, at commit
`a7b44ab`, with the other servers on other machines). The servers use 1.27 times the CPU of 0.1.0 for each commit, for the receipt's
`counts`, the standby and the senders ([`journal/commit-cpu.md`](commit-cpu.md)).
After 10 M commits of history, a commit's p99 is 1.06† times that of a new database, and a cold key's 1.16† times.

### Neighbours‡

`neighbours --servers 4` sends 100 small commits/s beside each of 16 disturbing workloads in turn: large commits, scanning write
queries, contended rows, stalled uploads and others. The target is 1.5 times the undisturbed p99, with no refusal and no takeover.

| Neighbour | The small commits' p99 | The neighbour itself |
|---|---|---|
| Each of the 16, on S at commit `28aff83` | **At most 1.22 times**; no refusal or takeover | [`journal/overload.md`](overload.md) has each |
| 200 replaced files of 2,000 rows a second, whose target is a p99 of 500 ms; the runs at `d3f26a7` above | **1.32, 1.34, 1.28 times** | p99 **225, 212, 238 ms** |
| 150 a second, if the committer has 8 cores | **1.43 times** | p99 310 ms. At 200 a second it lacks CPU, and the p99 is 7 s |

The files are `neighbours --servers 4 --server-threads 16 --only files --file-rate N`.

### Overload‡

The target is 90% of the ceiling at 2 and 10 times that load, and normal latency within 2 s afterwards. It is **missed**: the committer has one
core, and spends up to 37% of it on refusing its own HTTP clients. The other servers and the generator had separate machines, at commit `a7b44ab`:
`commits --server-urls URLS --rate 50 --overload-rate A,B,C --duration 42`. A build's rate varies by up to a third between periods.

| Load | Ceiling per second | At twice that | At ten times | Normal after |
|---|--:|--:|--:|--:|
| Small commits through 16 servers, two runs | 4,840; 6,080 | 99%; 88% | 74%; 86% | 2 s |
| Through 64 servers, two runs | 5,320; 7,450 | 102%; 89% | 86%; 71% | 2 s |
| Files, `--kind replace-file` | 30 | 87% | 77% | 3 s |

A second client's small writes were never refused in these runs. In two of the harsher cases of [`journal/overload.md`](overload.md), 0.6% were.

### A failed committer‡

The slowest request through a healthy server on C, in ms, with one value for each fault. No write was refused. Values above their target are **bold**.
`commits --scale 0.01 --rate N --read-rate 1000 --resend-delay 0.3`; [`journal/failover.md`](failover.md) names the builds.

| Fault | Target | 100 commits/s | 1,000/s | 1,000/s, 2,000 servers |
|---|--:|---|---|---|
| Graceful exit | 300 | 244, **326** | **356, 448, 699** | 258, **414** |
| Kill | 500 | 316, 415 | **502, 515, 933** | 432, **527** |
| Pause | 750 | 532, 550 | 623, 642, 665 | 578, 662, **3,816** |
| Cut off; partitioned from peers; power loss | 750 | | 684; **953**; **882** | |
| The first standby fails too | 2,500 | 394 to 859 | 597 to **2,609** | |
| Reads, if the committer alone fails | 550 | 112 to **592** | 297 to **2,573**, with refusals | 184 to **3,676**, with refusals |

If both standbys fail too, the successor's cache is empty, and at 1,000 commits/s on 4 cores writes waited 1.3 to 4.4 s. Under overload, a failure delayed them by up to 5.1 s.
Reads are slow because a follower with an empty cache inherits them. Beside 12,000 reads/s, writes took up to 2.3 s, and a third of the reads were refused.
During a rolling restart at 1,000 commits/s the slowest write took 523 ms. There was no takeover in 12 brownouts of the store, in 26 minutes of steady
traffic, or in 27 minutes with overloads. But 1,000 commits/s from cold caches on 240 M rows caused repeated takeovers without any fault; on 96 M rows they did not.

## Reads

| Case | Target | Result | Machine and command |
|---|---|---|---|
| Latest version, one row, through 400 servers | p50 30, p99 55 ms | **23, 44 ms**‡; `s3-measured` 30, 53 ms‡ | S `reads --servers 400` |
| The same under 100 commits/s | The same | p50 24, 24, 26 ms; p99 77, 83, 81 ms: **missed**. `88436a9` has a p99 of 59, 56, 58 ms | The first runs under [Commits](#commits) |
| The same on `s3-measured`; through 2,000 servers | The same | 31, 77 ms‡; 25, 82 ms‡: **missed** | The first runs under [Other commit loads](#other-commit-loads) |
| The same on several machines | The same | 37, 58 ms‡: **missed** | C |
| Stated version, one row, one thread, 2,000/s | p99 2 ms | p50 23, 23, 23 ms; p99 41, 43, 43 ms: **missed**, since each read checks the head. `88436a9` has a p99 of 1.2, 1.3, 1.8 ms | L, at `8d270e4`: `reads --stated-version --servers 1 --server-threads 1 --commit-rate 0 --rate 2000 --duration 5` |
| Stated version, 100 edges, Zipf keys, without the check of the head | p99 2 ms at 20,000/s per core | 1.3, 1.6 and 4.0 ms† at 20,000/s, with 0.6 cores. The [response cache](response-cache.md) holds all these pages | S `reads --stated-version --servers 1 --server-threads 1 --commit-rate 0 --isolate-servers --http1 --kind page --rate N` |
| The same, no request repeats | The same | 12,000 to 13,400/s† per core: **missed**. The socket and HTTP take 30 of the 50 µs that the target allows | The same, with `--distinct-requests` |
| New process, 960 M rows, under commits | First answer 1 s; cold key p99 400 ms | 340 ms† (p99); 137 ms† | L `cold-start --scale 1 --starts 100` |

[Queries from a key](interface-measurements.md#queries-from-a-key) and [scans and joins](../docs/analytics.md) have their comparisons with Kuzu‡, which read a stated version without the check of the head.

### Many reads beside commits‡

The targets are 30,000 reads/s beside 1,000 commits/s, with a p99 of 100 ms for cheap reads and 1.25 times the commit p99 without reads. They are **missed**.
1% of the reads are old versions, and 0.5% are queries of 50 ms. The command is `read-mix --scale 0.01 --rate 1000 --old-versions 30000`, and
[`journal/read-admission.md`](read-admission.md) has each run.

| Machines | Offered reads/s | Commit p99, ms | Cheap reads' p99, ms |
|---|--:|--:|--:|
| C | 0 | 146 | |
| | 14,000 | 146 | 85 to 122 |
| | 30,000 at once | 389, then 268 | Seconds; 35 to 74% are refused |
| C with 8 cores each | 0 | 149 | |
| | 24,000 | 155 | 93 to 104 |
| | 30,000 | 167 to 188 | 120 to 340 |

Eight machines of 4 cores first refuse at 9,000 reads/s. If all servers start at once under heavy reads, commits can [stall](bugs/mass-restart-under-reads.md).

With 1,500 branches, of which 300 are active, the largest of four servers peaks at 925 MiB (S, `active-branches --servers 4 --server-threads 2 --duration 40`).

## History and maintenance‡

Three runs each at commit `433d488`, without link-time optimization. The server, the emulator and the client shared 4 cores of L, which other work
kept at a load of 40 to 105. Each command takes `--servers 1 --server-threads 4`.

| Case | Target | Result | Command |
|---|--:|--:|---|
| Change feed of 500 concurrent writers | 20,000 commits/s | **21,200 to 25,200** | `feed` |
| Change feed of one sequential writer | The same | 1,740 to 1,840: **missed**. Each commit takes a get | |
| One row's 3,001 versions | 2 s | **0.9 to 1.2 s** | |
| Merge of 1 M updated nodes; of 1 M new edges | 5 s | **3.9 to 4.5 s; 3.7 to 4.4 s** | `merge`, `merge --kind edges` |
| Their diff, with all rows | 5 s | **4.6 to 4.9 s** | `merge` |
| `verify` of 1,500 branches | 20 s | **5.0 to 5.5 s** | `maintenance` |
| `gc` of them, with nothing to do | 20 s | **7.8 to 8.7 s** | |
| `gc` that checkpoints each | 20 s | 19.4 to 20.7 s | |
| `gc` that expires all history | 20 s | 27 to 28 s: **missed**. Each branch needs several swaps | |

[Large updates](interface-measurements.md#large-updates) and [streams](interface-measurements.md#streams) have their own figures.

## Branches, loads and compaction

| Case | Target | Result | Machine and command |
|---|---|---|---|
| 1,500 forks at once through 100 servers | They finish | Not measured with this command | S `branches --servers 100 --forks 1500 --fork-concurrency 1500` |
| Fork of 960 M rows | p99 350 ms | 459 ms† | L `branches --scale 1` |
| Load of 2 M rows under 100 commits/s | 10 s | 2.5 s† | S `load` |
| 14 fragments into 1 under 50 commits/s | 100 of 100 | 100 of 100†, median 1.2 s | S `compaction` |

[Loads](interface-measurements.md#loads) have the import rate; the target is twice Kuzu's.

## Everything at once‡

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

## Other systems

One after the other against one emulator on 16 cores of L, 30 s each, 10 rows per commit. The
others ran closed-loop from Python and wrote one table.

| System | Writers | Commits/s | p99 | Failed or over 30 s |
|---|---|--:|--:|--:|
| Delta Lake, append | 64 processes | 5.9 | 8.3 s | 52% |
| Lance, append | 64 processes | 5.0 | 29 s | 23% |
| zograph 0.1.0 | 16 servers | 9,959 | 231 ms | 0 |

SlateDB 0.18 has one writer, which validates nothing and crosses no network. [Through its Rust API](../docs/benchmarks.md), open-loop on S and at its best flush
interval, its p50 and p99 are 97 and 284 ms at 100 commits/s (`s3-measured`: 82 and 150 ms), and 139 and 440 ms in the better of two runs at 10,000/s. It does not sustain 20,000/s.

## Request cost

For 30 days of release 0.1.0, at $0.005 per 1,000 puts or listings and $0.0004 per 1,000 gets:

| Load | Puts, listings and gets per commit | Cost |
|---|---|--:|
| 100 commits/s | 0.81, 0.04, 0.50 | $1,160 |
| `day --scale 1` without pause, so with compaction always running | 1.14, 0.14, 21.1 | $3,850 |

The cost of writes hardly depends on their rate, and an idle branch costs nothing.
