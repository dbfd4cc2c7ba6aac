# Load in the simulator

## Problem

The simulator had up to five servers whose CPU time was free, so it could not show a collapse. The known collapses had tests on real processes, whose
result depended on the machine's other work: [one mitigation](bug-retry-storm-after-failover.md) passed 3 of 12 runs. A redesign needs runs that repeat.

## How work is charged

| Option | Result |
|---|---|
| The real time of each poll | Not built: a seed would not reproduce its run |
| Counting allocations | Not built: it needs an unsafe allocator, and lazily created state makes the counts vary |
| Calls in the product that report work | Not built: every new mechanism would have to remember them |
| **Charges at the boundaries:** polls, messages, store requests, evaluations, and the cache's counters | No change to the product |

A thread owes the cost of a poll, and what the poll woke runs only after that. Each server has the four thread pools of a real one, and a machine's cores
serve its runnable threads round robin. Peer connections have the handshake, lanes and timeouts of the real transport. The store has S3's rate limits for each directory.
Blocks, chunks, caches and data are a sixteenth of their real size, and a miss costs what a real one does.

### Calibration

A store request (145 µs) and the decoding of a block (86 µs) come from a profile of a cold committer. The costs of messages started from
[those of the transport](peer-transport.md), and the rest are estimates. They were then raised towards these measurements of release 0.2.0: 12 servers with one thread on three
cores of a machine with a load average of 40, the simulator's requests, two runs each. So the table shows a fit, not an independent test. The figures are CPU time for each request.

| Request | Busiest server, measured | Simulated | All servers, measured | Simulated |
|---|--:|--:|--:|--:|
| Commit with cached keys, 500/s | 605, 668 µs | 460 | 1,377, 1,365 µs | 1,180 |
| Commit with a cache of a seventh of the data, 200/s | 2,947, 2,861 µs | 2,850 | 5,254, 4,879 µs | 7,300 |
| Lookup of cached keys, 1,000/s | 271, 282 µs | 200 | 804, 794 µs | 570 |
| Scan of 8 MB, 5/s, with 20 commits/s | 43, 44 ms | 33 | 92, 90 ms | 75 |
| Fork, 20/s, with 100 commits/s | 10, 10 ms | 8 | 40, 38 ms | 28 |

The wrong guess was a cost of 15 µs for every poll, which fitted these figures too. A real server needs far less time for each request under load, because its threads
no longer sleep, and that model made a control collapse. A poll now costs 4 µs, and waking a thread 40.

### What the model lacks

- The product's own measurements of a poll's duration give zero. So it underestimates the load of followers and the cost of heavy evaluations.
- Work that crosses no boundary is free, such as a query's operators or a loop over a long queue. Transfers of blocks and chunks cost a sixteenth of their bytes.
- The HTTP layer's admission and memory reservations are absent. So the starvation of large requests has only its test of the memory budget.
- Peer links have unlimited bandwidth, and a server has no memory limit besides its budget. The load balancer learns of a failure at once, and the requests
  that a failed server held are left out of the latencies.
- Reads are lookups of uniformly distributed keys, and no queries. The data fits a cache unless a scenario or `--cache-mib` says otherwise.

## Scenarios

A scenario names no role but the committer. "The three busiest servers" stands for the committer and its standbys, in any design. The limits of failovers are
those of `docs/guarantees.md`, also applied to reads. The others are the targets for a tenfold load: a p99 of 1.5 s for a lost zone and 0.5 s for a deployment, normal latency
5 s after a lost zone, 10 s after a restart or a brownout and 2 s after an overload, and 90% of the ceiling during it. "Normal" is a p90 of 300 ms, and slowdowns
compare the p90 too: over a few seconds, one slow put decided the p99.

The figures are for the code before the shared cache, with one value for each seed. The sizes and rates were chosen until the trigger failed and the control passed.

| Scenario | Result | Cause, from the timeline and the counters |
|---|---|---|
| `restart-under-reads` | Reads are still refused after 10 s in 3 of 3. The slowest commit takes 12.0, 2.6, 2.7 s | New followers take the reads with empty caches, on the cores of the cold committer. The limit on reads then starts from 200 a second, and rises only once no queue is left |
| `busiest-servers-kill`, at 700/s | The slowest commit takes 3.1, 3.4, 4.2, 2.5 s | Only the servers with roles had cached anything. The successor decodes every block while the backlog grows |
| `retry-storm` | No recovery within 15 s in 2 of 3 | The same stall multiplies the copies. In one run the servers sent 107,000 refusals for 10,000 commits, which left the committer a third of a core |
| `cold-caches` | The p90 stays at 1.3 s | Both cores of the committer fetch and decode blocks, and the standbys fetch them again. **The repeated takeovers of real processes did not occur** |
| `failover-under-reads` | The p99 of reads is 2.4 or 2.9 s, or over 1% are refused, in 4 of 4 | A follower with an empty cache inherits the reads. With a third of the data, its cache fills in time |
| `slow-link` | Large commits do not succeed within 19 s, nor do later small ones | Repeated puts of an intent share the link with the first |
| `large-answers` | Over 1% of the lookups are refused in 4 of 4. The p90 of commits rises 1.8, 2.8, 1.1, 7.9 times | The limit reacts only to a queue, and cheap reads wait in that queue too |
| `simultaneous-forks` | Forks are open after 6 s in 3 of 3. The p90 of commits rises 1.2, 2.0, 1.7 times: **not by seconds** | The committer admits 36 forks a second, and every server loads the source on the same cores |
| `twofold-overload`, `tenfold-overload` | 42, 81, 92% and 50, 37, 6% of the ceiling | The successor spends its core on copies and refusals. One run had 16,000 replays and 5,800 requests through the store for 18,000 commits |

The scenarios on 400 servers with two cores each met their limits. The p99 of commits was 0.7 s for a killed zone, 1.35 s for a paused and 1.3 s for an isolated one,
0.17 to 0.18 s at its return, 0.25 s during a deployment and 0.3 s during scaling. With 2,000 servers, a paused committer delayed reads by 1.0 s, which misses the limit.
That run took 18 s and 2 GB. No run gave a wrong answer or lost a commit.

Two things appeared by accident. For about 10 s after a cold start, a few reads in a thousand are refused at 1,000 a second although no server is busy. And
a step from no reads to 2,000 a second delays them by seconds on three cores, also long after a restart.

## With the shared cache

The first shared cache failed 14 of these tests, controls included. It loaded a block only after 16 misses, so a committer whose cache could hold all data kept
sending lookups to the owners. Each figure is one run.

| | No shared cache | After 16 misses | After 1 miss |
|---|--:|--:|--:|
| The committer's cores at 1,000 commits/s | 0.55 | 1.5 | 0.55 |
| The slowest commit after a kill, ms | 373 | 686 | 362 |
| The p99 of commits after a zone is killed, ms | 692 | 2,757 | 643 |

Blocks that fit the cache are now loaded sooner, and all 14 passed with that. Once replicas also made the cold reads of writes, `failover-under-reads` missed its limit
with only one of four seeds (611 ms), and `scaling` began to miss its own with two of four (759 and 826 ms, when half of the servers exit). The test of the first runs eight seeds.
After later changes, among them a limit on the chunks that a cache group loads at once, `scaling` passed with all of eight. The other collapses remain.
The control of `restart-under-reads` then had a p90 of 304 ms over 2 s, and now measures 6 s.

## Chains of forks

`--topology chain` ran 3,900 seeds before the shared cache, of which one failed, by an error of the model. Two merge bases had each added a table of one name, and each side had kept a different one. The
model took them for one table, although no side had merged them. `tables_that_two_merge_bases_added_under_one_name_are_dropped_separately` has the case.
