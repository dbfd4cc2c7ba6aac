# Fork points

## Problem

A fork refers to its source's runs, but the source's newest rows are only in its log. The server that received a fork replayed that log
and wrote its own copy of the memtables: about 2 MB beside 1,000 commits a second. To protect its commits, a busy branch admitted 36 forks a second.

## Options

| Option | Verdict |
|---|---|
| The fork refers to the source's intents | Not built. The fork is free, but every process that ever opens it replays the source's log |
| Forks request a checkpoint, and start from it | Not built. It needs no change to collection. But a checkpoint is two commits and two puts in sequence, so by arithmetic a fork takes over 500 ms at the median, and the source gets 16 times as many runs to merge |
| The source's log lists the shared runs | Not built. At 20 fork points a second, its segments would grow by gigabytes a day |
| **The committer writes the memtables to files of the source, and each pin lists those files** | Chosen |

## Design

A *fork point* is a version as runs alone, with the rows of the schema and the lineage. The committer's process makes it from its published state, one
at a time, and the forks that waited meanwhile share the next. Any other process can make one too, and does if the committer does not answer.
A fork of a named version always does, so that its replay never runs on the committer.

Writing all memtables for each fork point would be quadratic between two checkpoints. So a fork point writes the rows since an earlier
one, and includes the newest earlier deltas unless they have over three times as many rows.

Collection needs three rules. The collection model has the first two, and each has a test that fails without it.

1. A pin is refused if one of its shared files is named below the source's fence. The fork then starts again.
2. The shared files of a pin are roots of the source.
3. A pin stays while its holder reaches one of its shared files.

Backups and `verify` need no rule: they reach a shared file through the fork's runs.

A pin lists file IDs rather than runs, which keeps it to about 30 bytes for each file in the source's log.

## Measurements

Virtual time with the latencies of `s3`: 50 servers, 1,000 commits a second, and 2,000 fork points with their pins at 500 a second. This omits
the new branch's own commit, and CPU.

| | Servers that load the source | Puts other than swaps | Fork point and pin, p99 | Commits, p99 |
|---|--:|--:|--:|--:|
| No forks | | 463 | | 176 ms |
| Each server makes its own fork points | 47 | 3,461 | 272 ms | 155 ms |
| **The committer makes them** | 0 | 560 | 334 ms | 165 ms |

Sharing costs latency, because a fork waits for the put in progress, and the pin now follows the put instead of overlapping it.

`zograph-bench branches` on `s3`, with 24 servers of a development build on three cores of a busy machine, one run each. Bytes include the commits.

| Forks, concurrency, commits/s | Version | Fork p50 / p99 ms | Total s | KB written per fork | Commit p99 ms |
|---|---|---|--:|--:|--:|
| 100, 2, 300 | Before | 305 / 450 | 19 | 413 | 183 |
| | Fork points | 313 / 430 | 19 | 252 | 189 |
| 1,500, 1,500, 100 | Before | 18,500 / 38,500 | 40 | 204 | 249 |
| | Fork points, no limit per process | 21,900 / 37,000 | 37 | 70 | 30,150 |
| | **Fork points** | 7,300 / 13,500 | 15 | 42 | 866 |
| 1,500, 50, 100 | Fork points, no limit per process | 490 / 996 | 19 | 43 | 652 |

The burst now saturates the three cores that all servers share, so commits are slower during it than they were at 36 forks a second, for a third of
the time. Servers with cores of their own have not been measured. All rows but the bold one chose their deltas by versions, as described below.

## Wrong guesses

**I expected the limit on forks per process to become unnecessary.** Without it, the burst above stalled commits for 19 s. The source is no
longer the cost of a fork: the new branch is. Its head, marker, committer and first commit take about 38 requests and 27 ms of CPU in this
build, with a flat profile. So the limit stays, and only the admission by the source's committer is gone.

Deltas were first weighed by the versions that they span. One commit of 3,000 rows was then written four times in ten forks.

The schema and the lineage first came from a new method of the evaluator. Every evaluator that wraps another inherited its empty default,
and forks failed. The fork now names the rows that it needs.

## What remains

- The costs of the new branch and of its merges are in [quiet-branches.md](quiet-branches.md), and [fork-pacing.md](fork-pacing.md) replaces the limit on forks per process.
- A pin kept a whole state for one shared file. [pin-narrowing.md](pin-narrowing.md) has the fix.
