# Tombstones at the front of a table

## Problem

A queue deletes its first row and reads the next. Every delete leaves a tombstone, and the row beneath it stays in
an older run. `limit 1` merged all of them: 16 ms at first, 110 ms after 2.85 M deletes. Background merges did not
help, because diffs and the change feed need a tombstone until its version expires.

## Options

Only the last was built. The others were rejected by the arguments given, without measurements.

| Option | Why not |
|---|---|
| Drop tombstones in merges | Diffs need them |
| Mark blocks that hold only tombstones, and skip those | The hidden rows are in another run, so every layer above them must first be merged into the bottom one. That rewrites a large table for each million deletes, and a fork never rewrites inherited runs. It does nothing for memtables or data of format 1 |
| Range tombstones | A format change that every reader, diff and merge must understand. A commit deletes keys, so the ranges would still have to be discovered |
| Cache empty ranges by the IDs of the runs | Each checkpoint and merge invalidates them, and then a request pays for the whole scan again |
| **Cache empty ranges by version** | Chosen |

## Design

`EmptyRanges` records "no row in `[a, b)` at version `v`". At a later version the range can hold only rows newer than
`v`, and a scan with `changed_after` finds those without reading older runs or blocks. So the record survives
checkpoints and merges, and a row that reappears inside the range is found.

- A scan consults the cache after every 32 consecutive tombstones, and records a series of 128 or more. Other scans
  take no lock. A long scan records its progress every 1,024, which helps concurrent scans and the retry of a query that times out.
- The cache belongs to a tree of one in-memory history, like the memtables. Versions of undone commits are reused, so
  a cache keyed by branch and version would be wrong after a takeover.
- The committer's speculative state is ahead of the published one, and a record is useless to an older reader.
  Keeping the last few would let fast consumers evict all that a reader can use. Each start keeps versions at
  geometrically growing distances instead.

## Result

Pops of a queue through write queries, 4 servers, the `s3` profile, 100 other commits a second, dev build, loaded
machine, one run:

| Tombstones | Pops in 8 s, 32 consumers | Pop p50 / p99 | Other commits, p99 |
|--:|--:|--:|--:|
| 0 | 1,566 | 155 / 252 ms | 220 ms |
| 200,000 | 1,710 | 143 / 237 ms | 206 ms |
| 1,000,000 | 1,687 | 145 / 232 ms | 211 ms |

The cost that remains: the cache is not stored. The first scan after a process has loaded the branch, and the first of an
old version, passes all tombstones once. So does the first scan after a large delete, for the new ones.

## Ranges that are replaced

A replacement of a file's edges deletes the old rows and adds others between them. The most popular file of the benchmark is
replaced 25 times a second, and gains about 300 distinct tombstones each time, in series of about 50: too short to skip. Listing
its rows took a fifth of the committer's CPU at 100 files a second, and each replacement was slower than the last. The longer series made it
worse, since each skip read the memtable's whole log since the range was recorded.

| Option | Verdict |
|---|---|
| Cancel an insert and its tombstone in a merge | Not built. Diffs and `unchanged_since` need the tombstone |
| Remember the lowest version of a range's rows, and skip older layers | Not built. It fits the benchmark, which rewrites every row, but a real file keeps some rows for years |
| **Cache the rows by version** | Chosen |

A scan that expects to read its whole range records the rows as one block, a *listing*. If the range had at least 64 tombstones, and no more
rows than that, the listing goes into the block cache, so it needs no budget or eviction of its own. The next such scan merges it beneath the layers
that have changed since. Those yield only the newest entry of each key, so no other filter is needed. A listing is unusable once a merge has dropped a later tombstone.
A search for the changes of a narrow range now uses the memtable's sorted index when that is shorter than the log.

With the [lookups and the row encoding](commit-cpu.md), the files' p99 at 100 a second fell from 2,692 to 272 ms
(8 cores, one run each). The listing was not timed by itself; listing the old rows went from 19% to 11% of a smaller profile.
Pages of a read do not use listings, so a page of such a file still passes its tombstones.
