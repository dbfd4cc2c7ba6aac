# Query execution: one row at a time, concurrent only when a row waits

## Problem

A cached read takes microseconds and a cold one 20 to 100 ms, and the same query meets both. A cold hop over 300 nodes
must not take 300 round trips. A warm `LIMIT 1` or `EXISTS` must not read hundreds of rows ahead, which in a write also
widens the read set and causes conflicts. The order of rows must not depend on what is cached. Queries share threads
with the committer.

## Options

Only the last was built. The others were rejected on the argument given, not on measurements.

| Option | Why not |
|---|---|
| Batches of rows, each fetched at once | Reads a whole batch ahead even when warm |
| `futures::buffered` | Fills its window before it polls the first future, with the same effect |
| A synchronous evaluator that fails with "needs this row" and is rerun | A pattern inside a list comprehension needs reads in the middle of an expression, and a long comprehension cannot yield |
| **Poll each row's future inline, and queue it only if it is pending** | Chosen. Warm, it is a plain iterator. Cold, it starts up to 1,024 rows and returns them in input order |

Expressions are asynchronous too, with one boxed future per inner node and none for a variable, a parameter or a loaded
property. A node is only its key until a column outside the key is read. Write clauses are serial, so a concurrent dry
pass first loads what they will read.

In the test with virtual latencies, five shapes of cold read with a fan-out of 300 each finish within 600 ms, at 2 to
40 ms a request.

## Results

Release build on a machine with a load average of 55 on 32 cores, so all times are pessimistic. Against embedded Kuzu,
over HTTP: 0.21 to 0.30 of its time for a point query, 0.02 to 0.04 for one and two hops (table in `docs/query.md`).

400 closed-loop clients that each ran `SET n.count = n.count + 1` 20 times on one node, through 4 servers on the
emulator, got 8,000 distinct counts and no error (p50 204 ms, p99 542 ms, one run).

One run on a hub with 3 M incoming edges, on a server with **one** thread and a directory store, beside a client that
commits continuously. With no query, commits took 5 to 20 ms, drifting with the disk.

| Query on the hub | Outcome | Slowest commit |
|---|---|--:|
| First 100 callers in key order | 4 ms | 9 ms |
| 1,000 distinct transitive callers | 21 ms | 34 ms |
| Shortest path to it | 23 ms | 61 ms |
| `count(*)` | 1.5 s | 23 ms |
| All callers | result limit after 0.4 s | 26 ms |
| `count(DISTINCT)`, a full sort, all paths | memory limit after 0.6 to 1.5 s | 123 ms |
| Sum of a column of all callers | **time limit after 20 s** | 183 ms |
| Last 3 callers by key | 8.3 s | 242 ms |
| `DETACH DELETE` | row limit after 86 ms | 98 ms |

The process peaked at 592 MiB. The sum does 3 M point reads where a scan of the node table takes 2.4 s; merging sorted
neighbor keys with a scan would fix that, and is not built. The top 3 sorted every 4,096 rows and decoded each key
twice. It now selects instead and decodes once; that gain is not measured.

## Stack and memory

- 390 consecutive `MATCH` clauses overflowed a 2 MiB stack: each operator's poll frame holds its row's future. A lower
  operator limit would have depended on the optimization level, so the adapter grows the stack instead.
- Counting the full size of every held value refuses `WITH list UNWIND list ... ORDER BY`, where all rows share one
  list, and counting shared values as free lets `[a, a]` double without bound. So a collection records its unshared
  size and depth, which are limited, while the budget counts each large allocation once, by address.
