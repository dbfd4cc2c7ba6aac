# Tombstones at the front of a table

## Problem

A queue deletes its first row and reads the next. Every delete leaves a tombstone, and the row beneath it stays in
an older run. `limit 1` merged all of them: 16 ms at first, 110 ms after 2.85 M deletes. Background merges did not
help, because diffs and the change feed need a tombstone until its version expires.

## Options

Only the last was built at first; the second [followed](#a-new-process). The others were rejected by the arguments given, without measurements.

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

The cost that remains: the cache is not stored. The first scan after a process had loaded the branch passed all tombstones once:
0.6 to 0.75 s for 800,000.

## A new process

| Option | Verdict |
|---|---|
| Store `EmptyRanges` in the checkpoint | Not built. The committer knows only the ranges that it has scanned, a fork renumbers versions, and a wrong record hides rows |
| Skip blocks of tombstones in the bottom run only | Not built. In a steady queue every run is mostly tombstones, so a constant fraction would remain |
| **List the blocks of tombstones in each fragment's index, and skip up to the first value of any layer** | Chosen. It rests only on immutable files |

After every 128 consecutive tombstones, a scan asks each cursor for the first key at which it may have a value. If the smallest is at least 16 blocks
ahead, the scan seeks to it. A shorter seek would cost more than it saves, since it discards the read-ahead. That takes one seek per fragment, which is a million
tombstones.

A row hidden in an older run stops the skip, and merges by size may never join the two: one run of rows and one of deletes are too few. So the committer
also merges down to the bottom run once the blocks of tombstones above it hold 32,768 entries and a sixteenth of the total. A delete then costs at most 16 rewritten
entries, and scattered deletes, which fill no block, cost none. The count comes from cached indexes, since a run's descriptor has no field for it.

A new process still passes the tombstones that are in the log, those below that threshold which hide rows, those that hide a fork's inherited rows, and those in
files of format 1 until a merge rewrites them.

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
