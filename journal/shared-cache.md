# The shared cache

## Problem

On the full graph (38 GB), 1,000 small commits a second through 400 servers collapsed to 443, with a p99 of 74 s. The servers had 100 GiB of cache, but
the committer could use only its own 256 MiB. It spent 42% of its time on gets (145 µs each), 21% on decoding blocks (86 µs each) and 1% on sequencing.

## Design

Two prototypes had shown that fetching blocks from an owner raises the ceiling of a committer on two cores from 620–990 to 1,290–1,570 commits/s,
and that sending the keys to the owner raises it to 2,010–2,430. The choices below were reasoned from those costs; only the section
"Measurements" has measured figures.

| Question | Choice | Rejected |
|---|---|---|
| What is owned? | Whole blocks that start in one MiB of a file; an index; a filter; or a whole fragment of up to 1 MiB. The caller computes the range from its index, so the owner needs no metadata | Fixed byte ranges split blocks between two owners. Whole fragments of 30 MiB are too coarse for 256 MiB |
| What is batched? | The lookups in one block. The transport already merges the frames for one peer into one write | One call for each owner: among 400 owners it finds little to merge, one miss delays all hits, and a hedge would have to split it again |
| How does a lookup's result reach its caller? | As an *excerpt*: a block with only the rows of the range, cached and shared in flight like any block. Scans, absent keys and callers that poll once and retry need no code of their own | A second path with a negative row cache |
| When does a caller take the whole block or filter? | At once if its run fits the cache and there is free space. Otherwise a block at its third recent call, and a filter at its 16th absent key. "Recent" is a direct-mapped table with a slot for each block that the cache holds | Loading a filter at the first absent key, as a single server does: the full graph has 2 GB of filters |
| Does the owner keep decoded blocks? | While it has 256 hits for each miss with a full cache, since they are 3.4 times as large. That [saved](commit-cpu.md#wake-ups-allocation-and-lookups) 12 to 16% of all CPU | Never, the first choice: decoding was a third of an owner's time. While there is free space: dead chunks fill every cache in the end |
| How is memory divided between chunks and local blocks? | Not at all. One eviction policy holds both, so an idle server has only chunks, and a committer mostly indexes | A fixed half would leave a committer 64 MiB, less than the indexes of the full graph |
| What if the data exceeds all caches? | A full owner fetches only the blocks asked for, and a whole chunk at its fourth recent miss | Always fetching 1 MiB would make three servers slower than one |
| How fast do empty caches fill? | A group has 64 chunk loads in flight on average. A member of a larger group idles after each load for a multiple of its duration. Other misses read only their blocks | Eight loads for each member; see below |
| Which threads answer? | The owner's commit threads for the lookups of commits, and its HTTP threads for all others, on separate connections | One connection: other servers' reads would run on a committer's commit threads |
| How does a new owner know that a previous one exists? | It asks the next member while that pays: a miss costs one of 4 credits, and a hit earns 2 | Join times: after a start of all servers, half of all misses would open a useless connection |
| Which budget pays for hedges? | One of the store's kind, which only answered calls refill | The store's own: 10,000 peer hits a second would keep it full during an outage of the store |
| Scans that bypass the cache | They read the store | Asking owners would open a connection for each MiB of a scan that the store serves at full speed |

A new connection needed two gets in sequence, with which each end found the other's proof in its own store. That made the first call to an owner slower
than the store. An entry in the member list is the same proof, since the original of a copied store lists no process of the copy.

## Limits

A small commit makes 6 calls (counted at 500 commits/s). With the prototypes' costs that is about 0.5 ms of decoding on the owners, spread over all servers. Its
latency cannot fall below two puts, 107 / 184 ms. On the full graph the committer still used 1.5 to 1.7 ms a commit, so two threads end near 1,000 commits/s. Its profile is flat: the
kernel has 28%, half of that in wake-ups, the allocator 12%, the tables 9%, and decompression 1%. No tuning of the lookups reaches 3,000/s from there; they must leave the committer. With replicas that make them (da14c072), single runs gave 109 / 186 ms at 1,000/s, and 120 / 198 ms at 3,000/s without reads.

## Measurements

All use the `s3` profile and servers with two threads, start with empty caches, and exclude 10 s of warm-up. Every answer was checked. Times are p50 / p99 in ms.

The first version (7d774142) on the full graph, with 400 servers of 256 MiB and 2,000 reads/s on 32 quiet cores, three runs:

| `zograph-bench commits` | 7664467 | 7d774142 | Reads of 7d774142 |
|---|--:|--:|--:|
| 100/s | 159 / 248 (an earlier run) | 107 / 183, 106 / 187, 108 / 179 | p99 1.0 s |
| 1,000/s | 413 to 490/s land | 125 / 257, 110 / 180, 109 / 195; 0.056 block gets a commit; steady after 17, 6 and 6 s | p99 3 s or more |
| 1,000/s, `--kind indexer` | About 100/s land | 142 / 4,126, 141 / 3,191, 127 / 1,470; refusals for 15 to 20 s | p50 10 to 14 s |
| 3,000/s | | 1,024 to 1,044/s land | |

A fourth run at 1,000/s, under a profiler and with less CPU, stayed collapsed for 30 s.

The remaining runs had six cores of a machine with a load average of 25 to 80. Their latencies are mostly noise, but request counts and CPU repeat.

| Case | 7664467 | Shared cache |
|---|--:|--:|
| An eighth of the graph, 100 servers of 32 MiB, 500/s, three runs: block gets a commit | 9.0 to 10.8 | 0.02 to 0.03 |
| The same: the committer's cores | 1.14 to 1.19 | 0.59 to 0.67 |
| The same graph, 3 servers, 200/s, one run: block gets and KB a commit; cores of all servers | 11.4; 390; 1.06 | 5.8; 206; 1.21 |
| Repeated 2-hop queries on 200 forks, 40 servers of 32 MiB, fourth pass, one run: block gets a query; latency | 4.1; 108 / 251 | Under 0.1; 40 / 117 |
| Slowest write through a healthy server of 8 when the committer exits; pauses; loses the store. One run each | 427; 612; 1,324 | 398; 575; 905 |

Each later change by itself:

| Change | The committer's cores before | After |
|---|--:|--:|
| Results of lookups, absent keys included, move from the excerpt to the row cache, and a pending lookup is not started twice (500/s as above) | 0.65, 0.60, 0.67 | 0.59, 0.61, 0.60 |
| Blocks are loaded sooner, on a hundredth of the graph with 256 MiB at 1,500/s, where 7664467 needs 0.52 and 0.55 | 0.65, 0.71 | 0.52 |
| The same at 500/s as above. Two of the later runs had a p99 above 1 s, while the machine's load doubled | 0.62, 0.65, 0.62 | 0.66, 0.61, 0.55 |

Decoding only the keys, the cheaper handshake, the limit on chunk loads and the change to the limit on reads were not measured by themselves.

## Wrong guesses

- **A block costs 16 lookups.** That holds for lookups that share a call. A call of its own costs about a third of a block, so a committer whose data fitted its cache
  kept calling, and was slower than without a shared cache.
- **Eight loads for each owner is a small number.** 400 owners then had up to 3,200 MiB in flight. The p99 of commits was 2.4 to 2.8 s in the first 5 s. Such a backlog
  makes a new committer limit reads to 200 a second, which is the probable cause of the slow reads above. That rule now ignores the misses that an owner answers.
- **A follower should count a miss at its new cost,** 0.15 ms instead of 1.5 (b1ac9f57). A branch then gets fewer followers. In `zograph-sim --scenario restart-under-reads --control`,
  four of five seeds missed their limits, against two of four before, so the change was undone.
- **An owner that answers probes works.** One without a route to the store does not. With two of three servers in that state, most calls hung, the hedge budget emptied, and
  the p99 was 20 s. Now an owner declines misses while its loads are stalled, and a successful fallback earns a token.

## A long history of write IDs

A write ID is nearly always absent, but its lookup read blocks until 16 absent keys had earned the filter. It now loads the filter first, and filters share chunks of 128 KiB.
These are 400 small commits/s through 40 servers of 16 MiB on an eighth of the graph, two runs each. The first two rows ran side by side, and the third later.

| Earlier random write IDs | p99, ms | Block gets a commit | All servers' CPU a commit, ms |
|---|---|---|---|
| 3.46 M, before both changes | 230, 242 | 0.59, 0.79 | 6.0, 6.4 |
| 3.46 M | 241, 219 | 0.45, 0.47 | 5.7, 5.7 |
| None | 224, 232 | 0.42, 0.39 | 4.8, 4.8 |

At an estimated 50 bytes each, those IDs are ten times one cache. Caches of 256 MiB would need about 50 M commits, which was not run.

## Attempts at a faster start

1,000 indexer commits/s through 100 servers on an eighth of the graph, without reads, two runs each. Neither change was kept.

| Variant | p99 of the first second, ms | Of the second |
|---|---|---|
| Unchanged | 1,330, 1,538 | 625, 957 |
| A replica whose reads time out is called again, up to twice | 1,090, 1,606 | 296, 856 |
| A quarter of the chunk loads in flight | 1,490, 1,382, with 1.8 times the misses | 854, 556 |

Taking a block at its eighth call instead of its third saved 1% of the CPU in two runs, and 9% in an overloaded one. It was not kept.

## Not done

- Lookups are not batched by owner. A commit's six calls go to about five of 16 owners, or to six of 400, so only a delay would form batches.
- A disk cache holds only the blocks that were asked for, not whole chunks, and does not count in a member's weight. Data of many times the group's memory needs both.
- A busy committer or follower owns as many chunks as an idle server.
- Idle connections exchange a heartbeat every 2 s for five minutes. When all 400 servers read, that is hundreds of messages a second for each.
