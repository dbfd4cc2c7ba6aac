# Memory with rows of a mebibyte

## Problem

After commits had a limit on what they produce, and HTTP a budget, about 55 kinds of request were run against servers with
2 GiB of data segment: alone, and 48 at once. The tables had 3,000 rows of 450 KB, the same through a default, 2,000
incompressible rows of 1 MB, or a default list of 100,000 booleans, which takes 3.2 MB when decoded. Nearly all code bounded its
work by a number of rows, and each budget was per request or per branch.

Peak resident memory in MiB, dev build, two threads, one run each:

| Case | Before | After | Cause |
|---|--:|--:|---|
| 48 commits of 200 updates | ended | 926 | 512 concurrent lookups each, none counted |
| 48 detach deletes of a node with wide edges | ended | 625 | Each listed up to 256 MiB |
| 48 diffs; feeds; row histories | 1,671; 1,723; 1,725 | 559; 565; 555 | Pages were counted only when complete |
| Export of rows with a default | ended | 175 | A page of 4 MiB of keys decoded to gigabytes |
| Load that replaces a table | 1,387 | 303 | Pages by row count |
| Compaction of 8 tables of incompressible rows | ended | 576 | Four buffers of up to 128 MiB for each range |
| 2,000 increments of an incompressible row in an outage | ended | 279 | 448 MiB of records, each copied four times |
| 48 feeds of that log | ended | 508 | Each decoded its own copy, twice |

## Options

| Option | Assessment |
|---|---|
| Refuse requests when the allocator's total is high | Not available to the embedded library, and it refuses after the allocation |
| Bound each caller by bytes | Needed, so that one request succeeds, but it does not bound their sum, and the next caller forgets it |
| Make every reader wait for memory | Deadlocks: a query holds rows of one operator while the next waits for a load |
| **Count large blocks and values where they are created, and refuse** | Chosen, with batches by bytes in the callers |

## Design

- A value of 4 KiB or more carries its reservation inside its `Bytes`, so it counts for as long as anything holds it.
  Smaller values and blocks cost no atomic operation and are never refused. Scans of jobs are exempt, since their batches bound
  them, and a refusal would fail hours of work.
- Loads of large blocks wait in a queue of 48 MiB. At first the queue ended when a block was decoded. The loads then outran a
  busy evaluation, and a lone commit was throttled by its own reads. Now a load keeps its share until its readers have taken the
  block, for at most 250 ms, which avoids the deadlock above.
- Fragment indexes give the size of a row before it is read, because a large row has its own block. Diffs, merges, loads and
  cascades divide their pages by that and by the size of the defaults.
- Merges of runs share a queue by their buffer size. Fragments end at 30 MiB, so that their buffers stay at 32.
- A logged record counts five times, for its encoding and its puts. The memtables of all branches count together.
- Reads of logs share 64 MiB. One that does not fit starts again when it is its turn, and then has no limit: a log of format 1
  can have any size. Batches are decoded into one allocation that the rows share.

## What remains

The limits are separate, and their sum exceeds 2 GiB. 70 clients that mixed commits of 200 MB, sorting queries, batched gets,
scans, diffs and feeds over incompressible rows of 1 MB ended a server with that limit in four of four runs. Without it the server
peaked at 2,086 MiB resident and 3,332 MiB of data segment. Neither evaluating one write above 128 MiB at a time nor a smaller
allocator arena was enough. It needs one total that all the limits draw on, which [memory-budget.md](memory-budget.md) describes.

A batch of format 1 is decoded whole. One of 1.1 GB took 1.1 GiB to open and 2.7 GiB with the feed and older versions; with 2 GiB
of data segment, of which the allocator reserves half at the start, its reads are `throttled`. Each feed page of it decodes
it again, which took 1 to 2 s. A read query that looks up a thousand large rows at once can exceed its own memory limit although it
keeps none.
