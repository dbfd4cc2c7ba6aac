# Admitting reads

This design has been replaced by [replicas](replicas.md).

## Problem

A step to 30,000 reads/s through 400 servers stopped commits, and so did a slow ramp. The [guess](followers.md#what-failed) was
that cold blocks filled the store's link, and that a limit on the concurrent gets of each process would cure it.

Unless stated, figures are from `zograph-bench read-mix --scale 0.01` with 400 servers of 2 threads on 16 virtual machines of 4 cores, one more
for the emulator and two for the generators, a release build without LTO, and one run each. The machines' traffic passes through tunnels that use their own cores,
round trips take at least 2 ms, and their hosts were shared with other benchmarks.

## What it was

The guess was wrong. During the collapse the emulator's machine was at 30% CPU and sent 70 MB/s. All 16 server machines were at 97%,
with 60,000 packets a second each.

| Offered reads/s | 0 | 3,000 | 6,000 | 12,000 | 18,000 | 24,000 | 30,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Commit p50 / p99, ms | 85 / 150 | 84 / 142 | 88 / 216 | 107 / 212 | 252 / 1,028 | 1,709 / 20,517 | 14,792 / 19,082 |
| CPU of the median machine | 4% | 18% | 31% | 64% | 96% | 97% | 97% |

The queues were in the kernels and the tunnels, where a follower's own check of its queue cannot see them. Three things then made work out of the delay:

- **Pings.** Each sender pinged each follower with a late answer ten times a second: up to 400 x 32 x 10 calls a second.
- **Resent reads.** A follower that seemed silent for 0.35 s lost the read to the next one. Followers answered 237,000 reads, and senders used 56,000.
- **New followers.** Load is measured in thread time, which preemption and cold caches inflate, and late heartbeats lost members. There were 137 appointments in
  20 s. Each costs 400 connections, a load of the branch and about 2,700 block gets.

The missing principle is end-to-end congestion control: reads must yield to a queue wherever it forms, and the process that can see every such queue is its victim.

## Roofline

A forwarded read is two exchanges, so at least 4 packets and their acknowledgements, each sent and received. These machines spent 1.7 ms of kernel and tunnel time
on one at 10,000/s. Merely refusing 27,000 requests a second took 55% of all 64 cores. The mix's queries take 7.5 more. So 30,000 reads/s do not fit on
these machines with any admission, and their ceiling is near 12,000.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is limited | Reads per second, for the branch | Gets in flight: not the bottleneck. Reads in flight per sender: 400 senders have two each, and 2,000 would need fractions |
| Who decides | The committer, which gets 400 samples a second from all machines | Each sender alone has 4 samples a second for a follower. Each follower alone does not see the committer's link |
| The signal | The one-way delay of roster requests over its recent minimum, as in LEDBAT; and the minimum latency of head reads | Round trips would be reported a second late. The commit latency varies too much, and has other causes |
| How senders learn it | With each answer of a follower | By the roster alone: under a queue of 0.75 s those calls time out, and in the model the queue then stayed at 3 s |
| Growth | CUBIC, at most 60% a second, and none while followers have a backlog | Doubling without the backlog test reached 13,600/s while three cold followers answered after 3 s; commit p99 1.7 s. Growth that only accelerates crosses the capacity at 20% a second |
| Priorities of the operating system | None | HTTP threads at `nice` 8 and evaluations at 12 gave no better commits in one run, and a read p99 of 2 to 3 s |

Commit p99 in the first 10 s after a step to 30,000/s, and in the last 10 s, as the parts were added:

| Build | First | Last | Answered/s at the end |
|---|--:|--:|--:|
| Before | 3,905 ms over 20 s, and rising | | 2,000, after 12 s |
| The limit | 531 ms | 189 ms | 5,300 |
| Followers added gradually, cuts only after two reviews | 1,743 ms | 1,127 ms in the second 10 s | 2,200 |

The second was worse because nothing congested the committer while the few followers fell behind, so the limit grew. That led to the backlog test.

In the model of `tests/commit/read_admission.rs`, one queue carries all calls. There the limit alone left the commit p99 at 3.4 s: at 10,000 reads/s
the pings filled the link by themselves. With pings that back off it was 0.6 s, and after the first 4 s it equals the p99 without reads.

## What failed

- Pings first backed off by the latency of answers. A takeover raises that too, which would delay the detection of a follower that fails with its committer.
  Using only the time in the network brought the model's p99 back to 3.2 s, since a follower's own calls queue too. Answers that span a takeover are now left out.
- The longer silence also applied to a follower that refused connections, which made a busy loop. The fuzzer of peer messages found it.
- A sender forgot the silence of a follower that had left the roster, so a read that waited for it never moved on. A fault test found it, at 5 s.
- Every follower prefetched every new run after a checkpoint, at once: 340 MB in one second, which the limit took for an excess of reads. It is now
  paced, and skips trees that nobody reads.
- A server whose last head was idle ran its first read itself, and so loaded the branch. With 400 servers on one machine of 8 cores and `s3-measured`, a step to 2,000 reads/s
  gave a load average over 300 for more than a minute, with or without the limit. Such a read now stops when its head read shows a busy branch, and is forwarded.
- Readers of an idle branch could start a committer whenever they are busy. Then every read-only workload would write heads, so they do it only when the store throttles them.

## Loads by forks and merges

A fork, a merge or an export needs the branch's state on the server that receives it, about 64 intents. At 12 a second commits did not notice. At 60 a second,
followed by 40 answers of 10 MB a second, the emulator ran out of its 20,000 file descriptors and commits waited for over 10 s. Running them on
followers would add a second hop to a write with an unknown outcome, so the committer paces the loads instead. Large answers now come from followers, on a connection of their own.

## The tail of cheap reads

A read waited for its head, and then for its cold blocks. It now starts on the state in memory while the head is read, and runs again if the branch has advanced. A query
occupied one of a follower's two threads; it now leaves them after 2 ms.

With 24 servers, caches of 32 MiB and 2,000 reads/s, the early start alone took the read p99 from 97 to 71 ms, for 8% more CPU.

## Results

`read-mix --servers 400 --scale 0.01 --rate 1000 --old-versions 30000`, with 1% old versions and 0.5% queries, on builds within an hour of `4d4144f`. No run had a violation.

| Machines | Offered reads/s | Refused | Commit p99, ms | Cheap reads' p99, ms |
|---|--:|--:|--:|--:|
| 16 of 4 cores | 0 | | 146 | |
| | 10,000 | | 136 | 64 to 67 |
| | 14,000 | | 146 | 85 to 122; 326 in the first 10 s |
| | A step to 30,000 | 35 to 74% | 389, then 268 | 4,000 to 6,000 |
| 16 of 8 cores | 0 | | 149 | |
| | 18,000 | | 155 | 91 to 94 |
| | 24,000 | | 155 | 93 to 104 |
| | 30,000 | None | 167 to 188 | 120 to 340 |

So the ceiling grows with the cores. The target is 1.25 times the commit p99 and 100 ms at 30,000/s. The larger machines are at the first bound, and miss the second.

| Other load, 16 machines of 4 cores | Result |
|---|---|
| `--scale 0.25`, 100 commits/s, 8,000 reads/s | Commit p99 202 ms, read p99 85 ms |
| The same with 20,000 offered | 17,300 answered, commit p99 293 ms, read p99 3.4 s. Since then a lasting backlog lowers the limit; that run was not repeated |
| 12 forks and merges a second, beside 4,000 reads/s | Commit p99 150 ms |
| 60 a second | Commit p99 302 to 436 ms, median fork 3 s |
| 40 answers of 10 MB a second | 81% refused. Commit p99 353 ms, then 1,344 ms; cheap reads' p99 6 to 8 s |
| `day --scale 0.25 --no-faults --duration 120` | Commit p99 207 ms, 223 in the worst minute; 660 MiB a server; 22.8 gets a commit |

Of the 22.8 gets, about 10 are blocks that followers miss, 4.7 validation, 3 heads, 2 loads for forks and 1.3 the standby's. By estimate about 13 are compulsory,
so a better cache alone does not reach the target of 10.

### With the cut for a lasting backlog

These runs have the code of `0af3e89` for reads, on the machines of 4 cores. Most were stopped during their verification.

| Load | Result |
|---|---|
| A step to 30,000 reads/s, 1,000 commits/s | In every fifth second after the first, the slowest commit took 215 to 315 ms, against about 200 without reads. The limit fell too far: 2,000 answers a second for 15 s, with a p99 of 96 to 182 ms, and 16,000 after 25 s |
| 8,000 reads/s, 30% of one key, 5% old versions, 2% log pages, 2% diffs | Commit p99 188 to 193 ms, read p99 100 to 147 ms by kind. 40% refused in the first 10 s, then 9% |
| A ramp on 8 machines with 200 servers | Reads are first refused at 9,000/s; on 16 machines 14,000/s were answered |
| 40 servers, 1,000 page reads and 1,000 commits a second, sampled for 60 s | The two busiest followers made 34 to 72 gets a second each, head reads included, for 250 to 600 reads. Their caches stayed near 180 and 200 MB, so checkpoints do not empty them |

### Hot keys

The default sends a key to its first follower, and to later ones as that gets busy. Scratch builds used only the first, or all. The load was `--mix hot=60`.

| | Default | Affinity alone | Replication of every key |
|---|--:|--:|--:|
| One saturated machine: gets a request | 0.163 | 0.179 | 0.226 |
| The same: read p99, ms | 927 | 442, 548 | 295 |
| 16 machines, 8,000 reads/s: cache misses | 31,000 | No steady run | 52,500 |
| The same: read p99, ms | 69 | No steady run | 65 to 68 |

Replication costs 1.4 to 1.7 times the misses. It had the better tail on the saturated machine, and the same on 16. The runs on 16 machines began with cold servers, and
those of affinity alone and one of the default did not recover in time, so this is weak evidence. The default stays.

## Open

- **A cold start at full load still collapses.** 400 restarted servers on the larger machines got 30,000 reads/s and 1,000 commits/s from their first instant, after the previous
  committer had been killed. Commits failed for over 70 s, with 17 takeovers and 279,000 failed gets. Connections between servers timed out, and the emulator
  had used its 20,000 file descriptors after 9 s; the servers' machines were at 35% CPU. The cause is not isolated. No limit applies before a roster exists, nor does one
  apply to the gets of a read that runs locally because its forward failed. On the smaller machines, 12,000 reads/s also exhausted the emulator's descriptors. With 8,000, some starts recovered within 5 s; in two, commits took up to 11 s,
  and over 80% of the reads were still refused after 20 s.
- The limit counts reads, not bytes or CPU time. Large answers therefore delay cheap reads and commits before it falls far enough.
- After a large step the limit falls several times further than needed, probably because the cuts go on while the backlog drains.
- Senders reported the read that triggered their report as pending. With 400 senders and a limit below 2,700/s that looked like a backlog, and the limit never rose again.
  This is fixed (`the_limit_recovers_although_each_sender_has_few_reads`, which was not run against the old code).
- Exports were not measured. They use the same paced load as forks.

## Figures of earlier releases

† marks release 0.1.0, and `8d270e4` preceded 0.2.0. The other builds preceded release `88436a9`, in which a read of a cached, stated version took no store round trip.
[Machines](benchmark-workloads.md#figures-of-earlier-releases) S, L and C are described with the other earlier figures.

### Reads

| Case | Target | Result | Machine and command |
|---|---|---|---|
| Latest version, one row, through 400 servers | p50 30, p99 55 ms | **23, 44 ms**‡; `s3-measured` 30, 53 ms‡ | S `reads --servers 400` |
| Under 100 commits/s on `s3-measured`; through 2,000 servers | The same | 31, 77 ms‡; 25, 82 ms‡: **missed** | The first runs under [Other commit loads](commit-tail.md#other-commit-loads) |
| The same on several machines | The same | 37, 58 ms‡: **missed** | C |
| Stated version, one row, one thread, 2,000/s | p99 2 ms | p50 23, 23, 23 ms; p99 41, 43, 43 ms: **missed**, since each read checks the head. `88436a9` has a p99 of 1.2, 1.3, 1.8 ms | L, at `8d270e4`: `reads --stated-version --servers 1 --server-threads 1 --commit-rate 0 --rate 2000 --duration 5` |
| Stated version, 100 edges, Zipf keys, without the check of the head | p99 2 ms at 20,000/s per core | 1.3, 1.6 and 4.0 ms† at 20,000/s, with 0.6 cores. The [response cache](../docs/operations.md#response-cache) holds all these pages | S `reads --stated-version --servers 1 --server-threads 1 --commit-rate 0 --isolate-servers --http1 --kind page --rate N` |
| The same, no request repeats | The same | 12,000 to 13,400/s† per core: **missed**. The socket and HTTP take 30 of the 50 µs that the target allows | The same, with `--distinct-requests` |
| New process, 960 M rows, under commits | First answer 1 s; cold key p99 400 ms | 340 ms† (p99); 137 ms† | L `cold-start --scale 1 --starts 100` |

### Many reads beside commits

The targets are 30,000 reads/s beside 1,000 commits/s, with a p99 of 100 ms for cheap reads and 1.25 times the commit p99 without reads. They are **missed**.
1% of the reads are old versions, and 0.5% are queries of 50 ms. The command is `read-mix --scale 0.01 --rate 1000 --old-versions 30000`, and
[`read-admission.md`](read-admission.md) has each run.

| Machines | Offered reads/s | Commit p99, ms | Cheap reads' p99, ms |
|---|--:|--:|--:|
| C | 0 | 146 | |
| | 14,000 | 146 | 85 to 122 |
| | 30,000 at once | 389, then 268 | Seconds; 35 to 74% are refused |
| C with 8 cores each | 0 | 149 | |
| | 24,000 | 155 | 93 to 104 |
| | 30,000 | 167 to 188 | 120 to 340 |

Eight machines of 4 cores first refuse at 9,000 reads/s. If all servers start at once under heavy reads, reads can be [refused for over 10 s](bug-probes-of-dead-members-collapse-reads.md).

With 1,500 branches, of which 300 are active, the largest of four servers peaks at 925 MiB (S, `active-branches --servers 4 --server-threads 2 --duration 40`).
