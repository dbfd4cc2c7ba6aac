# Cold reads of a large commit

## Problem

Mutations apply in order, so each cold key costs a round trip. The first design loaded the blocks of all keys at once and
relied on the block cache. A commit that reads more than the cache holds evicted its own blocks, and then read them one at a
time: 3,000 detach deletes among 3 M nodes took 11.5 s, and 10,000 timed out.

## Options

| Option | Assessment |
|---|---|
| A sliding window of blocks, small enough for the cache | Estimated, not built. New entries get a fifth of the cache, about 38 MiB, shared by all requests. At three blocks of 64 KiB a delete that is 200 mutations. 10,000 deletes make 50 windows, each as slow as its slowest request, about 7 s. Random keys also load each block many times |
| Pin the blocks | The same windows, without the dependence on other requests |
| Evaluate each mutation speculatively, to discover its reads | Twice the CPU, and twice the memory for large rows |
| **Keep the results, not the blocks** | Chosen. A result is about a thousandth of its block |

## Design

`Prefetcher` keeps rows, existence flags and short ranges for two windows of up to 32,768 reads and 32 MiB each. They count
as the evaluation's memory. The reads of a window are sorted, so it loads each block once. A window that fills up is
dropped and retried with half as many reads as had completed, which adapts it to large rows in one step. The next window
starts when the evaluation has entered the last one. Rows found through an index, and the edges of owned nodes, are
fetched in further rounds of the same window.

The pass used to convert whole rows to get their keys. With a large default that took longer than the request's deadline,
without yielding. It now encodes only the key columns.

## Result

3 M nodes and 3 M edges, a new process, the `s3` profile, dev build, loaded machine, one run. The first column is from the
release build of the earlier design.

| Detach deletes | Before | After | Store requests |
|--:|--:|--:|--:|
| 1,000 | | 1.5 s | 3,689 |
| 3,000 | 11.5 s | 2.6 s | 7,875 |
| 10,000 | timed out | 5.5 s | 13,223 |

## Write queries

A clause that writes first runs its reads for all rows concurrently, and relied on the block cache to keep them. With a cache of
16 MiB and 1.5 M nodes, a `MERGE` of 1,000 keys then read them one at a time and timed out. The clause cannot name its reads in
advance, since a `MERGE` searches with any plan. So during that pass the transaction keeps the results of its own lookups and of
its short, complete scans in the same window. A clause starts a new window if the last is half full.

Two threads, the `s3` profile, dev build, load average 55 to 70 on 32 cores, one run each:

| Keys | 1,000 | 4,000 | 16,000 |
|---|--:|--:|--:|
| `MERGE` of nodes, before | timed out | timed out | timed out |
| After | 0.3 s | 0.7 s | 2.7 s |
| `MERGE` of edges, before | timed out | timed out | timed out |
| After | 2.6 s | 3.6 s | 9.4 s |

One clause that reads more than a window of 32 MiB still reads the remainder serially.
