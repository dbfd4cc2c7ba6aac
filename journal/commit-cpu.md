# The committer's CPU, and replaced files

## Problem

Against the first release (5d7754a), the servers used 30 to 45% more CPU at 10,000 commits a second. At 200 replaced files a second the
files' p99 was 10 s. The suspects were the lookups for a receipt's counts, the followers, repeated batches and request timers.

## Method

Profiles are from `perf` with frame pointers, on 8-core virtual machines without hardware counters. Their speed drifts by 20% within a minute:
alternating runs of one build gave 443 and 551 µs per commit. So two builds are compared by running **both at the same time** on one machine,
`commits --servers 8 --server-threads 4 --rate 5000 --duration 10 --start-time T`. Their ratio then repeats within 4%.

## Small commits

| Build, with LTO | Server CPU per commit, relative to the release |
|---|--:|
| Before (`16c5aca`) | About 1.30, computed from its ratio to the next row |
| Lookups together, and fewer allocations (`85710a4` without its last commit) | 1.25, 1.26, 1.24 |
| With prefetching, duplicated puts and other work of the same hour (`a7b44ab`) | 1.27, 1.27, 1.29 |

So **the regression remains**. With one saturated core each, the release committed 7,580 a second and `a7b44ab` 6,090. The second row's
94 µs more than the release's 381 divide so:

| Part | µs | Cause |
|---|--:|---|
| Committer | 37 | Three fifths are lookups of the 10 written keys, which the release wrote blindly. It also makes 40% more store requests |
| Followers | About 30 | The standby decompresses and applies the log. In a short run a second follower does too, because of the benchmark's first reads |
| Senders | About 27 | 6 µs measured the JSON for the memory budget, and are gone. No other function grew by more than 2 µs |

Request timers cost about 3 µs. An evaluation takes about 25 µs in `commit_cost` and 65 to 90 µs in a server, because nearly everything that it
touches is cold: a search of a cached block takes an estimated 25 dependent cache misses.

| Change | Gain |
|---|---|
| The keys of a tree are looked up together. They share each run's index, filter and block, copy no value and skip the row cache of small runs. The schema is not copied either | 6% of the committer, in three alternating runs. Lookups fell from 24% to 18% of its profile |
| Rows are encoded into shared buffers, and a record without serde | Not separable for small commits. Encoding a file's rows fell from 6.1% to 4.6% of a profile that had shrunk too |
| The memtable's slots, records and keys are prefetched for all lookups of a tree | Its probes fell from 5.1% to about 4%, which no whole run can show |

| Tried or considered | Result |
|---|---|
| jemalloc, because 8% of the profile is a cache miss on mimalloc's free list | 2% less CPU, five runs side by side. Not kept |
| Transparent huge pages, with either allocator | 5 to 26% **more** CPU, two runs each |
| The last worker waits 1 ms before it ends, so that requests are evaluated in groups | 10% less CPU in the committer and 5.5% in all, for 1 to 2 ms at p50, three runs. Not kept: it gains nothing at the ceiling, where groups form anyway, and it needs a queue of 32 per worker, which delays slower requests |
| A cache of keys that exist, valid until the tree's next deletion | Not built. Estimated at 5% of the committer; it would also survive merges |
| Parsing a mutation without serde's buffer if `op` comes first | Not built. Estimated at 8 µs in the sender |

### 40,000 commits a second

Release 0.1.0 had a p99 of 300 ms at that rate, and 0.2.0 has had 1,416 ms. One run of `da14c072` landed 32,708 a second with 7.7 cores in the committer, and had a p99 of 2,380 ms. It was not profiled.
Side by side at 2,000 a second through
4 servers, one run, 0.1.0 took 437 µs per commit and `d405a1e` 649 µs. In the committer alone they took 268 and 327 µs. Most of the rest is probably the standbys, which apply the log and,
in the first 10 s, evaluate nearly every write at that rate. In the profile, validating read sets grew from 2 to 15 samples, because the keys of the counts are reads too.

So the likely cause is saturation, and no single defect. At the 381 and 475 µs above, 40,000 a second need 15 and 19 of the 32 hardware threads, beside the generator and the emulator.
The test is to run both releases at 30,000 a second: their p99 should then be equal.

That test has not been run. Three unprofiled runs of `7ff3b1a4` on 32 cores, without link-time optimization, do show saturation: 20,500 to 34,100 of 40,000 a second landed, the servers
used 17 to 20 cores and the generator 4, 56 to 99 threads were runnable, and the host took 6 to 14%. A full queue refuses with a `Retry-After` of 1 s, so p99s of 1.4 and 2.4 s fit one and two refusals.
The committer's profile was flat: evaluation 46%, of which the lookups for the counts are 16 points, system calls 13%, and the sequencer 7%.
On a host that took less, 0.2.0 had a p99 of 324 to 675 ms with 19.5 cores, so its 1,416 ms is no fixed property of that release.

The roofline, at 200 µs in the committer: the sequencer's 7.5% allow about 65,000 commits a second. The machine ends sooner, since 40,000 a second at 490 µs in the servers and 120 µs in the generator need 24 of its 32 hardware threads.

### Wake-ups, allocation and lookups

One build had a switch for each change, and two or three clusters ran at the same time on ten cores of a busy machine. Each figure is the servers' CPU per commit that one change saved in one such run.
"Cached" is 4,000 small commits/s through 4 servers on 1 M rows, about 450 µs each. "Cold" is 400/s through 60 servers on an eighth of the full graph, about 4.1 ms each.

| Change | Cached | Cold |
|---|---|---|
| A connection's task that wakes itself is polled again at once. Tokio would unpark a second thread | 2, 7, 6% | 7, 5, 9% |
| Each thread reuses the small blocks that it has just freed, in front of mimalloc | 5, 6, 4% | 3, 6%; 16% in an overloaded run |
| An owner with spare memory keeps decoded blocks | | 12, 16, 16% |
| No comparison with empty bounds, and no locks to read the cache's capacity. These had no switch, so the figure includes other commits of that hour | 4, 4% | |
| A replica's results are checked in one pass | | +10, −16%: only noise |
| Two warm evaluations earn a cold one, instead of 16 (3,000/s with 32 MiB of cache) | 17, 0% | |
| All, against `7632f021` | 11, 13, 10% | 23% |

On 32 cores at 40,000/s the sum did not show: `6599e392` used 17.7 to 21 cores, resent refusals included, and was [slower than 0.2.0](benchmark-workloads.md#a-regression-at-full-size).
An indexer commit still costs the committer about 750 µs at 1,500/s, as before. Of that, scans of replaced ranges in the memtables take 12%, and checkpoints and merges 14%.

| Not kept | Result |
|---|---|
| A connection with 64 unanswered calls waits 1 ms for further frames | −1, 4 and −1% |
| mimalloc never returns pages to the system; huge pages | 3% each in one run, for 6 and 9% more memory |

## Replaced files

The guess was right that the hottest file's replacements, 25 a second, are evaluated one after another. But that is harmless at 20 ms each. Three
other faults made the queue grow, and then feed itself:

1. Each replacement passed all [tombstones](tombstones.md#ranges-that-are-replaced) of the earlier ones. With that fixed, 100 files a second had a
   p99 of 272 ms, and 200 still collapsed.
2. The sequencer compared every row of a record with every reservation, and a waiter's reads with every row written since. That was 80% of its
   thread, so all commits waited, went stale and cost more. Both sides are sorted, so it now halves the writes recursively and drops each half that lies between two
   reads. The memtable lists its changes by version for this, and notices by itself if a version's keys were not inserted in order.
3. An intent repeats at most 1 MiB, and one file has that. So no batch was repeated, and every reply waited for the slowest of several puts.

A cache of 3 GiB did not help, which ruled out cold reads as the cause. Options for the third fault, with the small commits' p50 / p99 in ms beside
about 105 files a second, on 8 cores:

| Option | `s3` | `s3-measured` |
|---|---|---|
| Neither | 92 / 209 | 135 / 433 |
| The limit counts compressed bytes | 82 / 167, 82 / 171 | 132 / 286, 133 / 280 |
| **Such a batch is put twice** | 78 / 156, 80 / 151 | 103 / 247, 96 / 247 |

Two copies make no put larger, which matters on a store whose large puts are slow. They double the log's bytes until the next collection, so they stop
when over 32 MiB wait for the store. Small commits reach this case too, from about 6,000 a second (computed).

A tenth of the small commits beside the files still make a cold read, because checkpoints and merges push blocks through the cache faster than they are used.
Filling the cache only from merges whose inputs were cached changed nothing. Giving new entries half of the cache instead of a fifth cut the p90 of an
evaluation from 28 to 13 ms in one run, but not the p99; it was not kept, since reads were tuned with a fifth.

### Result

`neighbours --only files --file-rate R`, one run each, every answer verified. No idle machine of 32 cores was available.

| Machine | Files offered per second | Their p50 / p99 in ms | The small commits' p99 |
|---|--:|--:|--:|
| 8 cores for everything, before | 100 | 185 / 2,692 | 4.29 times |
| 32 cores with a load average of 45, with the first form of duplicated puts | 200 | 151 / 296 | 1.37 times |
| The same without an idle core, that build and `a7b44ab` | 200 | 167 to 711 / 1,245 to 7,416 | 1.8 to 9.1 times |
| `a7b44ab`, 8 cores for the committer and its tunnel | 150 | 155 / 310 | 1.43 times |
| The same | 200 | 620 / 7,075: out of CPU | 2.66 times |

A file still costs the committer about 35 ms, so 200 a second need 7 or 8 free cores. Three fifths is the evaluation, and a fifth of that the prefetch pass, which
decodes the payload again. The hottest file's queue grows once an evaluation takes 40 ms. Keeping a request's encoded rows for its next evaluation would save
about a quarter of that, and was not built.

## Cold keys of upserts

The endpoints of edges, and the keys of upserts for the [counts](write-counts.md), are checked together after the last mutation. A commit
of upserts first waited there, when no step was left to prefetch, so it loaded the endpoints and then its own keys: two round trips, and 35 ms
at p50 at full data size. A [prefetch](prefetch.md) window now includes those reads for the last 256 completed steps. It drops the ones that are cached,
and keeps no result for them: if one is evicted meanwhile, the final check loads it concurrently anyway.
