# Checking the promises from outside

## Problem

The simulator runs the real commit code, but not the HTTP server, the S3 client, sockets or
signals, and it shares its authors' assumptions. A second check had to use real processes and be
written from the API alone. Its author did not read the commit crate.

## How to decide that a history is correct

| Option | Verdict |
|---|---|
| Invariants only, such as a constant sum of balances | Not built. It cannot see a lost, duplicated or stale transfer, since each keeps the sum |
| Search for a serial order, as linearizability checkers do | Not built. The search is exponential in the number of concurrent requests, and faults leave hundreds open |
| Take the order from the log, replay the clients' own payloads, and compare each answer | Chosen |

The log is the product's claim, not a trusted input. It contributes only write IDs and their order.
Payloads come from the clients' record, the order must agree with real time, and every read must
equal the replay. The same idea judges refusals: a conflict is right only if the write fails at some
version that could have been the latest during the request.

A refused attempt that lands is hard to see, because a resend with the same ID hides it. So half of
the clients that get a 429 or 503 give up, some reuse a refused ID for another payload, and the
real-time rule counts a write from its first attempt that was not refused.

The benchmarks use the same replay at up to millions of commits. They keep no payloads: a write ID
holds the seed of its rows, and keys sort like their indexes, so the model stores only integers.

## Proof that it can fail

Each check of an answer has a unit test with a history that has its fault. In addition, a temporary
proxy in front of a real server introduced one defect at a time (20 s, about 3,700 events each):

| Defect | Share of those requests | Violations | First checks to report it |
|---|--:|--:|---|
| None | | 0 | |
| A latest read is served one version late | 2% | 3 | `stale read` |
| A commit loses its first mutation | 2% | 476 | `wrong rows`, `invalid commit` |
| A commit loses its guards | 2% | 395 | `invalid commit`, `wrong rows` |
| A successful commit is answered with 503 | 2% | 773 | `refused write`, `real-time order` |
| A status call answers `not_committed` without a fence | 20% | 21 | `wrong status` |

The stale read has the thinnest margin. It is a violation only if some client had already received
the newer version, so rare staleness needs long runs.

## What failed

- **Closed-loop clients missed the takeovers.** With 24 clients and 4 servers, every client soon
  waited for the one paused server, and the new committer met no load. Now an operation that takes
  over 400 ms continues in the background, and its client starts the next one.
- **Faults drawn evenly from ten kinds rarely killed anything:** a run with 16 server faults had no
  kill. One of the two injectors now draws only from the four kinds that force a takeover.
- **The first run with branches reported 2,798 violations, all the checker's own.** It expected one
  log per branch name, but a fork's log ends at its creation and a deleted branch has none. It now
  reads the log before each deletion. The deletion's version comes from its receipt, and must fill
  the gap between two logs.
- **Cancelling an attempt after 2 s overstated a pause.** The slowest write took 4.2 s in a stall of
  2.1 s, which fits a write that was moved from a healthy server to the paused one. The first
  attempt now stays open.
- **Failed swaps per takeover first read 53.** The losing copies of hedged swaps fail all the time,
  30 to 40 per 10 s, so the benchmark also reports a cycle without a fault.
- **A long run died with "Too many open files"** at a limit of 20,000. The guesses were a leak in the
  proxies and unbounded store connections in the servers; both were wrong. At the peak, 5,740
  connections were the checker's own requests, which pile up in the background while the store is
  down, and each held three descriptors: the client's and two in the proxy. The six servers had about
  140 store connections. Clients now reach the proxy in memory. With the same seed and options
  (`--duration 120 --servers 6 --store-only`), the peak was 20,000 and 10,394 descriptors in two runs
  before, and 4,713 in one run after. Another seed, with peer connections, reached 8,589 after.
- **A "full" compaction rewrote 4 of 116 trees,** because it skips those with one run. The benchmarks
  now update rows all over each table first.

## The load generator's cost

Offering 100,000 small commits/s over HTTP/2 to servers that refuse nearly all of them took about
80 µs of CPU per request in a release build, on a saturated 32-core machine. With 8 threads the p99
lag was 38 ms; with 4 or 3 the generator fell seconds behind. The profile of an optimized debug build is flat: 34% kernel, 11%
allocator, 2% JSON escaping. Starting requests in batches every 2 ms, to share wake-ups and socket
writes, gained nothing measurable (1.0 to 1.4 cores against 1.0 to 1.5, three alternating runs), and
was removed.

## Limits

Partitions between servers are one-way: others cannot reach the chosen server. Clocks are not
changed. The checker's graph has a few hundred rows, so large loads, merges that adopt files and
schema changes are outside it; `zograph-bench day` verifies large loads and compactions by sampling.
A failed `zograph load` always counts as an unknown outcome, so its conflicts are not judged.
