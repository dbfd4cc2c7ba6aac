# The tail of a commit

## Problem

[Staged commits](staged-commits.md) measured a p99 of 141 ms, and 161 to 164 ms some commits later. Without connections between
servers the p99 had risen from 403 to 471 ms. Virtual time reproduced neither, and neither had a known cause.

## Method

`zograph-bench commits --servers 400` with `--server-argument=--log-level=info,zograph::request=debug`, whose line for each write
has the time of each phase. "Connection" below is `committer_ms` less the committer's own three times. With
`zograph_store::request=trace` there is also a line for each store request. Virtual time is the `latency_model` example.
Latencies are p50 / p99 in ms, and requests are per commit.

## What the tail was

| Case | Total | Connection | Evaluation | Publication |
|---|---|--:|--:|--:|
| Scale 0.001, 20 s: mean of the slowest 1% | 181 | **84** | 0 | 95 |
| Scale 0.1, 60 s after 20 s: mean of the slowest 1% | 240 | 1 | **123** | 116 |
| The same, p50 / p99 | 130 / 227 | 1 / 1 | 52 / 130 | 74 / 137 |

I expected cold validation reads in the first row, and checkpoints. There were none of the former, and the latter do not show.

**New connections.** A called server reads the caller's proof from the store before it answers. With 400 servers, 3% of the
commits of a 20 s run were a server's first, and paid that get. The first miss now also starts one listing of all proofs, and later
connections are checked against it: 0.3% of the commits still wait over 10 ms for their connection. The proof cannot be replaced by a
head that the caller has read, since a replica has that head too.

**Two rounds of cold reads.** An upsert reads nothing while it is applied, so the prefetch found every step complete and did
nothing. The endpoints were then read in one round, and the old rows, for the counts, in a second. With one round the evaluation
at scale 0.1 takes 38 / 89 instead of 52 / 130.

**One slow sample.** A server without peers first polls for its reply after a multiple of its median put latency. The release's start-up
check made two puts, and the present one makes only swaps. So a new server's median was its first submission alone, and one put of 150 ms
delayed its next reply to over 500 ms. In virtual time each node had 55 samples. Puts and swaps now share one estimate. I found this by reading
the code, and did not measure it by itself; it fits a p99 of 456 ms in a run of 20 s, and 401 ms in one of 60 s.

## Options in virtual time

Each row changes one thing from the first.

| 100 commits/s through 400 nodes | `s3` | puts | gets | `s3-measured` | puts |
|---|---|--:|--:|---|--:|
| Before | 70 / 133 | 0.90 | 0.63 | 77 / 129 | 0.83 |
| **Hedges evenly spaced**, not at 1, 3, 6 times the delay | 69 / 126 | 0.96 | 0.63 | 78 / 132 | 0.87 |
| **Probes every 5 ms**, not 10 | 68 / 125 | 0.92 | 1.02 | 78 / 136 | 0.78 |
| First hedge after 0.4 put latencies | 68 / 127 | 0.98 | 0.63 | 77 / 140 | 0.81 |
| Intents 0.4 apart during a swap | 67 / 128 | 1.03 | 0.62 | 76 / 128 | 0.96 |
| First probe after 0.2 | 69 / 135 | 0.89 | 0.85 | 78 / 130 | 0.82 |
| Intents probed by gets too | 65 / 125 | 0.90 | 1.34 | 77 / 131 | 0.83 |
| The bold rows, and intents repeated after 0.5 | 67 / 123 | 1.15 | 0.99 | 79 / 133 | 1.04 |
| The bold rows, and the suspension below: **shipped** | 67 / 127 | 0.97 | 0.99 | 77 / 129 | 0.94 |
| The same without staging | 105 / 177 | 0.91 | 0.85 | 130 / 193 | 0.98 |

A p99 varies by about 3 ms between seeds. Publication is close to what one put a commit can buy.
Probing intents gains only because `s3` applies a put at a random moment, which no real store is known to do, so it is not shipped.

After the first hedges the delay is half of the round's age. Letting it grow to 500 ms made a standby take over just after an outage
of the store, before the committer's next swap, so it stops at 250 ms.

**The scatter on `s3-measured` was a fault.** I first blamed the adaptive delay, and lowered its target from 5% to 2%. The cause was that two
hedges which lost with a 409, before the winner's response had arrived, suspended hedging for a minute. On sockets that gave 85 / 156 at
0.72 puts. Now hedging is suspended only if every swap of a round has failed. On a store that fails all overlapping swaps the
result is unchanged: 78 / 216.

| No connections between nodes | `s3` | puts | gets |
|---|---|--:|--:|
| Before | 217 / 338 | 2.05 | 4.6 |
| Polls overlap, every 0.06 of the wait | 208 / 318 | 2.01 | 6.5 |
| The submission is hedged at the median | 216 / 332 | 2.45 | 4.6 |
| Its get is hedged at the median | 216 / 336 | 2.00 | 5.0 |
| Intents 0.2 apart, swaps hedged after 0.3 | 211 / 324 | 2.39 | 4.4 |
| **Shipped**: polls overlap, every 0.1 of the wait, from 3 put latencies; the rows above; puts hedged at p70 | 196 / 316 | 2.17 | 6.4 |

## Cold reads remain

With data far larger than the cache, 96% of the commits wait for the slowest of about 3.5 gets, and then for their publication.
A Monte Carlo model of those two steps gives:

| Gets hedged after | Gets | Commit |
|---|--:|---|
| **48 ms, the p90** | 3.6 | 109 / 184 |
| 36 ms | 4.0 | 108 / 176 |
| 20 ms | 5.2 | 103 / 168 |
| Sent twice at once | 6.6 | 95 / 161 |

None reaches 150 ms, and all but the first need more hedges than the [budget](store-hedging.md) has beside those of swaps. Putting the
intent before its validation has ended was rejected on paper: every later commit would wait for the slowest earlier read, and the
record holds counts that depend on the reads. A cache that holds the keys is the remedy.

## On sockets

Release builds without LTO on idle AMD EPYC virtual machines, 100 commits/s, no violation in any run. The separate machines have a
round trip of 3 to 5 ms, which a commit pays to its server, to the committer and in each store request.

| Case | `s3` | puts | `s3-measured` |
|---|---|--:|---|
| 400 servers on 4 cores, 100 s | 71 / 132, 74 / 132 | 0.93 to 0.95 | |
| The same, 20 s, the run that had 161 to 164 | 74 / 132, 75 / 135, 73 / 137 | 0.92 to 0.95 | |
| With 100 reads/s, 60 s after 25 s | 71 / 128 | 0.93 | 83 / 137 |
| The same for the release 5d7754a | 110 / 198 | 0.80 | 141 / 209 |
| Their reads; the release's | 23 / 53; 22 / 54 | | 29 / 66; 29 / 66 |
| 400 servers on 5 machines, 100 s | 82 / 150 | 0.89 | 93 / 145 |
| 2,000 servers on 5 machines, 100 s after 60 s | 86 / 147 | 0.87 | 93 / 151 |
| The same after 3 s, when a fifth of the commits are a server's first | 94 / 203 | 0.87 | |
| Scale 0.1, 400 servers on 8 cores, 100 s after 20 s | 113 / 188 | 0.93 | |
| `--store-only`, 100 s | 215 / 335, 212 / 336 | 2.1 | 311 / 464 |

So staging cuts the commit p99 by 35% on both profiles, and leaves the reads' as it was. A server's first commit under a committer reads the
head and connects, which added 100 ms to the slowest 1% of the third row from the end. Avoiding it would make idle servers poll.

## SlateDB

`scripts/compare-slatedb`, SlateDB 0.18 (0.19 did not resolve), 8 cores shared with the emulator. Its writes come from the same process and validate nothing.

| Commits/s | Flush interval, ms | `s3` | `s3-measured` |
|--:|--:|---|---|
| 100, for 100 s | 1 | 98 / 302 | 82 / 159 |
| | 5 | 97 / 284 | 82 / 150 |
| | 20 | 97 / 287 | 83 / 154 |
| | 100, the default | 114 / 300 | 106 / 181 |
| 1,000, for 20 s | 5 | 94 / 254 | |
| 5,000 | 5 | 108 / 321 | |
| 10,000, for 12 to 20 s | 5 | 344 / 1,338 | 282 / 538 |
| | 20 | 139 / 440, 194 / 781 | 334 / 657 |
| 20,000 | 20 | 7,307 / 13,412 | 11,084 / 19,407 |

It puts one log object at a time and hedges none, so a commit waits for the rest of one put and all of the next. That matches zograph where puts
vary little. I did not look for the cause of its ceiling near 10,000/s, and tuned nothing but the interval.

## Figures of release `88436a9`

These builds preceded release `88436a9`. A commit took one store round trip instead of two, and a read of a cached, stated version none. † marks release 0.1.0.
[Machines](benchmark-workloads.md#figures-of-earlier-releases) S, L and C are described with the other earlier figures.

### Other commit loads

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

These single runs are without link-time optimization. [`commit-tail.md`](commit-tail.md) names their builds.

| Case | p50, p99 in ms | Machines, and arguments of `commits` |
|---|---|---|
| 100/s through 400 servers on several machines | 82, 150: **just missed**; `s3-measured` 93, 145 | 5 of 4 cores, round trips of 3 to 5 ms: `--server-urls URLS --duration 100` |
| The same through 2,000 | 86, 147: the p50 is **missed**; `s3-measured` 93, 151. The p99 is 203 while the servers are new | With `--warm-up 60` |
| 100/s on 96 M rows, with 4.9 gets of cold keys for each | 113, 188: **missed** | S: `--servers 400 --scale 0.1 --warm-up 20 --duration 100` |
| 100/s on `s3-express`, three runs; the target is a p99 of 35 | **17, 30 to 33** | 3 cores of L: `--servers 16 --profile s3-express --duration 15` |

**Limits.** The rate of one branch is limited by the committer's CPU, and not
by the store. A committer with six cores reaches 26,600 to 29,400 commits/s, against 33,300 to 36,500 for 0.1.0 (two runs each, at commit
`a7b44ab`, with the other servers on other machines). The servers use 1.27 times the CPU of 0.1.0 for each commit, for the receipt's
`counts`, the standby and the senders ([`commit-cpu.md`](commit-cpu.md)).
After 10 M commits of history, a commit's p99 is 1.06† times that of a new database, and a cold key's 1.16† times.
