# Where validation reads happen

## Problem

A small commit checks that the endpoints of six edges exist. With data much larger than the cache,
about half of those keys are cold, and each is a get. Today the committer makes them all: it evaluates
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
