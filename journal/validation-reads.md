# Where validation reads happen

The first decision kept them on the committer. At ten times the rate it was [revised](#second-decision-replicas).

## Problem

A small commit checks that the endpoints of six edges exist. With data much larger than the cache,
about half of those keys are cold, and each is a get. The committer made them all: it evaluates
requests concurrently, parks one that waits, and fetches all its keys at once. So one process makes
every cold read of a branch, and the caches of the other servers go unused.

## Options

| Design | How |
|---|---|
| **On the committer** | As above |
| At the receiver, fresh | The receiving server reads the head, catches up, and evaluates the write. It sends the record and the read set along. The sequencer validates them against its memtables, as for its own evaluations, and evaluates again if they are stale |
| At the receiver, recent | The same on the state that the server already has. It follows the log in the background, every 50 ms |
| A prefetch at the receiver | Not built. It would fill the receiver's cache, which the committer cannot use. Sending the fetched rows along is the design above, with the evaluation done twice |

The second and third are in the commit "Add the settings and the receiver-side evaluation of three
experiments", which the next commit reverts.

## Measurements

`zograph-bench commits --scale 0.03` with `--cache-mib 8`: 1.8 M symbols, about 17 times the cache when
decoded, which is the ratio of the full data to the default cache. Real processes, release build, six cores
of a busy 32-core machine. The designs ran in turn on one database, for 25 s after 8 s of warm-up, and every
answer was verified. Gets and CPU are per commit, over all servers, and are medians.

100 commits/s through 8 servers, three runs:

| Profile | Design | p50 ms | p99 ms | Gets | CPU ms | Median server, MiB |
|---|---|---|---|--:|--:|--:|
| `s3` | Committer, with a cache that holds the data | 130, 131, 136 | 230, 228, 238 | 0.9 | 2.7 | 36 |
| | **Committer** | 164, 160, 159 | 287, 272, 271 | 3.2 | 4.2 | 36 |
| | Receiver, fresh | 178, 174, 176 | 284, 282, 283 | 4.4 | 6.0 | 69 |
| | Receiver, recent | 155, 156, 158 | 255, 266, 259 | 4.2 | 5.9 | 69 |
| `s3-express` | Committer, large cache | 32, 31, 32 | 52, 51, 51 | 1.8 | 3.7 | 36 |
| | **Committer** | 37, 36, 37 | 54, 54, 55 | 4.1 | 5.0 | 36 |
| | Receiver, fresh | 42, 42, 42 | 61, 62, 62 | 5.2 | 6.9 | 68 |
| | Receiver, recent | 36, 37, 35 | 57, 58, 55 | 5.5 | 7.1 | 69 |
| `one-write-per-second` | Committer, large cache | 917, 931, 905 | 1,619, 1,588, 1,642 | 1.0 | 2.8 | 36 |
| | **Committer** | 995, 986, 940 | 1,744, 1,688, 1,677 | 3.5 | 4.3 | 37 |
| | Receiver, fresh | 1,003, 939, 988 | 1,727, 1,807, 1,671 | 4.3 | 5.6 | 68 |
| | Receiver, recent | 961, 954, 967 | 1,700, 1,733, 1,715 | 4.1 | 5.4 | 69 |

More servers, and a higher rate (15 s a run):

| Case | Design | p50 ms | p99 ms | Gets | CPU ms | Busiest server, cores |
|---|---|---|---|--:|--:|--:|
| 64 servers, `s3`, two runs | **Committer** | 159, 159 | 270, 278 | 3.6 | 3.4 | 0.27 |
| | Receiver, recent | 154, 154 | 274, 254 | 6.1 | 10.4 | 0.22 |
| 64 servers, `s3-express`, one run | **Committer** | 35 | 54 | 4.5 | 4.5 | 0.38 |
| | Receiver, recent | 35 | 58 | 11.8 | 14.5 | 0.47 |
| 64 servers, `one-write-per-second`, one run | **Committer** | 984 | 1,691 | 6.0 | 4.8 | 0.20 |
| | Receiver, recent | 993 | 1,721 | 7.3 | 9.0 | 0.13 |
| 1,000/s, 8 servers, `s3`, three runs | **Committer** | 162, 166, 170 | 270, 260, 314 | 3.3 | 2.1 | 1.64 |
| | Receiver, recent | 157, 158, 160 | 265, 269, 262 | 3.7 | 3.2 | 0.65 |

## What it shows

- Cold keys cost about 30 ms at p50 on `s3` wherever they are read: the slowest of three gets is on the
  commit's path either way. Only a cache that holds them removes it.
- More caches are not a larger cache. Requests go to random servers, so every cache holds the same popular
  keys, and each warms up on its own. The receivers made more gets, not fewer.
- I expected the receiver to lose on latency too, and with a recent state it won 5 ms at p50 and about
  15 ms at p99 on `s3`. The likely reason is that a follower keeps reading its memtables and cached runs
  after a checkpoint or a merge, while the committer switches to the new runs and fills its small cache
  with them. That was not isolated.
- The receiver's price grows with the number of servers, because each must follow the whole log: three
  times the CPU with 64. That traffic is what once [overloaded the network](overload.md) with 400.
- It does relieve the committer, which spends about 0.4 ms of CPU on each cold get: 0.65 cores instead of
  1.64 at 1,000 commits/s.

## Choice

The committer, on every profile. The alternative is not kept behind a switch: it would help only a branch
with thousands of cold commits a second through a few servers, and a larger `--cache-mib` on those servers
removes the gets instead of moving them. It would also make the committer trust a record from a peer, and
put records and read sets into submitted requests, which are part of the stored format.

The limits that remain are the committer's CPU, about 600 such commits a second per core, and its 512
concurrent gets, about 6,000 commits a second. Both are extrapolated from the run at 1,000.

## Second decision: replicas

### Problem

On the full graph, 1,000 commits a second collapsed to 443. With the shared cache alone they land, but the committer still makes about 7 calls to owners
for each commit, on two threads, and 3,000 a second collapsed to about 1,040.

### Options

| Design | Assessment |
|---|---|
| The sender asks a replica, and then the committer | Not built. Only the committer knows whether it needs help, and credits, attempts and refusals would each get a second hop |
| **Records:** a replica applies the log, evaluates, and sends the record, the read set, its epoch and its position | Built: the commit "Add an experiment in which replicas send records and read sets", which the next commit reverts |
| **Entries:** a replica makes the reads in the latest checkpoint and sends the results. The committer evaluates | Chosen |

I first assumed that a replica must apply the log in either design. It need not: all that is cold is in runs, and the committer has everything after a checkpoint in memory.
So a request names a checkpoint, and the committer uses the results instead of the layers that are no newer. No validation is added, since every read returns what it would
have returned anyway. The results also serve a second evaluation, and outlast checkpoints, merges and loads. A replica has no head, so it cannot be stale or follow a restored history.

A checkpoint is a few seconds old, and a guard could fail on it before the other reads. So a replica does not evaluate mutations. It lists their reads as the
[prefetch](prefetch.md) pass does, and makes them in one round with that of the write ID. A query is evaluated, and its reads are recorded.

### Measurements

`commits --scale 0.125 --cache-mib 32 --servers 12 --server-threads 2 --rate 500`, from empty caches, 10 s after 10 s of warm-up, without link-time optimization.
The designs ran in turn, three times, and the first row four times. Everything shared six hardware threads of a machine with a load average above 50, so the latencies mostly show
that, and CPU times are high. Every answer was verified. CPU and calls are per commit.

| Commits | Design | Committer's CPU, µs | Its calls to owners | All servers' CPU, ms | p99, ms |
|---|---|---|--:|---|---|
| Small | On the committer | 1,297, 1,590, 1,492, 1,389 | 6.6 to 7.3 | 4.0 to 4.8 | 238, 328, 264, 449 |
| | **Entries** | 766, 740, 848 | 0.5 to 0.7 | 4.7 to 5.2 | 241, 241, 252 |
| | Records | 589, 700, 755 | 0.6 | 4.5 to 5.8 | 281, 334, 503 |
| Indexer | On the committer | 2,243, 1,757, 1,765 | 6.5 to 7.6 | 4.5 to 5.3 | 2,373, 558, 778 |
| | **Entries** | 1,103, 962, 995 | 0.5 to 0.9 | 5.5 to 5.7 | 617, 327, 250 |
| | Records | 1,874, 2,971, 1,943 | 6.5 to 8.0 | 6.7 to 10.7 | 3,236, 10,886, 953 |

Records save the committer about an eighth on small commits. But a replica's state is one publication old, so the shared counter invalidates every indexer commit, and
the committer then makes all reads again. That experiment does not send [row updates](row-updates.md). With them it would still lose the commits of a file that has just changed.

Other runs of the chosen design had a p99 of up to 834 ms for small and 1,436 ms for indexer commits, at load averages near 80. Delegation adds a tenth to a fifth to the CPU of all servers,
since eight caches now hold the popular keys. The first 5 s from empty caches did not improve: 0.4 to 1.1 s at p99 on the committer, and 0.6 to 1.2 s with replicas.

### When to delegate

A token bucket lets the committer make the cold reads of 64 writes a second per thread, so at 100 commits a second nothing is delegated. A limit on the cold evaluations in flight
was rejected: with lookups of a millisecond, it is reached only when the committer is saturated.

The first bucket charged every cold write alike. On a graph that fits the cache (`--scale 0.01 --cache-mib 1024 --servers 4 --rate 3000`) one write in five had one miss. The committer
delegated 96% of all writes and so never filled its cache, and the servers used 882 µs per commit instead of 618. A write is now charged by the lookups that it waits for. In two further runs none was delegated, and the servers used 512 and 494 µs.

A call carries one write. In a batch, every write would wait for the slowest one's get. The least loaded replica is chosen, so a paused one delays only a few writes, with no hedging.
Counting calls in flight was not enough: a paused member also owns chunks, so the others' calls pile up too, and 21 of 400 calls failed in the simulator. The count is now multiplied by the calls since the last response.

### Full size

960 M rows, 400 servers with 256 MiB of cache, from empty caches, one run each at `da14c072`. That commit precedes the last two changes above.

| Commits a second | p50 / p99, ms | Committer, cores | Refusals, all in the first 10 s |
|---|---|--:|--:|
| 1,000 small | 109 / 186 | 0.80; 1.5 with the shared cache alone | 0 |
| 1,000 indexer | 108 / 180 | 1.22 | 4,077 |
| 3,000 small, without reads | 120 / 198 | 1.29 | 2,885 |

While the host withheld CPU, the first two rows had a p99 of 4,212 and 1,125 ms, and 3,000 a second beside reads collapsed to 2,484.

### Lookups that are not needed

| Lookup | Result |
|---|---|
| The standbys' evaluations of sampled writes, about 4 of the 11 calls per commit | They stop while the committer delegates |
| The runs below one whose filter matches | No longer read. A test counts the requests; the gain under load was not measured by itself |
| The endpoints of an edge that an `update` changes | No longer read |
| The write ID | Generated IDs start with the time, so the key ranges of old runs exclude them. For random IDs, merged runs have filter partitions of 4 KiB instead of 128. Neither was measured after a long history |
| The written keys, for the counts | Kept. The counts are in the record, so they cannot be computed later |

### What remains

The committer's profile is flat. Its shares, with 128 MiB of cache:

| Part | 800 small commits/s | 500 indexer commits/s |
|---|--:|--:|
| Evaluation | 18% | 33%, of which 9 points scan replaced ranges |
| Sequencer | 3% | 6% |
| Decoding the replicas' results | 1% | |
| System calls | 24% | 14% |
| Decoding blocks, mostly as one of only 12 owners | 10% | 8% |

Fixed costs and wake-ups fall with the rate. With 3,000 offered, which saturated the six threads, a small commit took the committer 295 µs, and a nearly cached one takes 312 µs.
So the limit of its two threads is about 6,500 small commits a second. An indexer commit took 788 µs at 1,000 a second, which gives about 2,500; both limits are extrapolated.
For more, evaluations must leave the commit threads, or the replicas must send records as well as entries.

A branch without a checkpoint cannot delegate, and the committer reads a loaded run itself until the next checkpoint, a few seconds later. An immediate checkpoint would shorten both.

## A quota by lookups was undone

b3e00c0f charged a cold write by its number of lookups, so that a committer whose cache can hold the graph fills it. A new committer then made more cold reads itself.
`zograph-sim --scenario failover-under-reads` missed its limit with it on seed 0, and on 4 of 8 seeds in a build without 2d531956. Without it, 0 of 8 missed, so it was reverted.

`--scenario restart-under-reads --control` misses its limits on 6 of 8 seeds with both changes, and without either one. Reads saturate the three shared cores first. That is still open.
