# Large reads: batches on cached arrays

## Problem

On 1 M nodes and 10 M edges, scans, aggregations and joins took 24 times Kuzu's time (geometric mean of the 25 code-graph queries
that finished; up to 265 times), and 24 of 63 queries hit the time or memory limit. [query-scans.md](query-scans.md) had fixed their
complexity, but not their constants.

## Roofline

| Step | Measured cost |
|---|--:|
| A row through the executor of single rows, from cached blocks | 310 to 700 ns |
| A row through the merge scan alone, from cached blocks ([fragment-format.md](fragment-format.md)) | 120 to 200 ns |
| Kuzu's filter of one column, for each row and core | 10 ns |

So even a perfect executor over the trees would be 12 to 20 times slower than Kuzu on a scan, and far more on a join. The data has
to be in another form: arrays, at 8 bytes a value and 4 an edge. Then the limit is the latency of memory, 50 to 100 ns for a miss in the profiles of this
virtual machine, unless misses overlap.

## Options

Only the last was built; the others were judged by reasoning.

| Option | Verdict |
|---|---|
| DataFusion above a threshold | Has no adjacency lists, no search of paths and no uniqueness of relationships, which were the worst ratios. Its nulls, overflow, comparison of integers with floats and order of NaN would be a second semantics. It has its own threads and memory pool, which the simulator cannot drive, and would dominate the build |
| Arrow's kernels | The same second semantics for comparisons and arithmetic. What remains is `take` and `filter`, which are one line each on a `Vec` |
| Columnar fragments with node numbers | A change of the format, and numbers that every insert invalidates |
| Batches instead of rows everywhere | A point query would pay for arrays, and a write must record the ranges that it reads |
| **A second form of a read plan, on arrays that are a cache** | Chosen |

The operators on single rows remain for small queries, writes, and graphs whose arrays do not fit. What both forms need is written
once: every operation on values, the accumulators, the join's hash table, key ranges, and the rule for cycles through an origin. The few typed
loops take their operators from the same functions, and a test compares them for all pairs of edge cases. Any other expression runs in
the evaluator of single rows, on values from the arrays.

## The same order

The manual promises the same order for the same version, and a cache must not change it. IDs are in key order, so adjacency lists are
in the order of the trees, and morsels are consumed in order. Aggregation and sorting run on one worker, which makes float sums
repeatable and needs no merge of partial states. That is also the limit: grouping took 20 to 45 ns a row, however many cores there are.

Equal order makes the choice free. A query starts on rows, and restarts in batches when its work reaches the cost of the build, as in
ski rental. An error in a batch, which may be for a row beyond a `LIMIT`, or a lack of memory, restarts it on rows. No estimate can make
a small query build arrays.

Statistics would change the order, so joins are reordered only below an aggregation that cannot observe it. Its groups had been in the order
of their first rows, and are now in key order in both forms. Floats are excluded: their sums round, and `0.0` equals `-0.0`.

## The cache

An array is keyed by the IDs of its runs, and by the address and last version of each memtable. The version of a table would survive
checkpoints, but undone commits reuse versions, and two branches share the numbers. Adjacency lists are keyed by a fingerprint of
the endpoints' keys, so an update of a node's columns keeps them. The cache belongs to the `TableStore`, not to the process: two simulated
databases have the same run IDs.

An edge's endpoints are found by 64-bit hashes alone. The build checks that no two nodes share one, and every endpoint exists.

Patching arrays with the changes since an earlier version was not built. It needs proof that both versions are of one history, and
an inserted node renumbers all later ones.

## Results

`docs/analytics.md` has the comparison: geometric means of 0.36 and 0.10 of Kuzu's time, and no refusal. The figures below are
milliseconds on 4 cores of a machine with a load average of 35 to 100. They are single runs of builds that ran one after the other, and each
query mainly exercises one change.

| Change | Query | Before | After |
|---|---|--:|--:|
| Arrays and batches | Filter on one column | 662 | 8 |
| | Sum of an edge column | 6,679 | 83 |
| | Count of 2-hop paths; triangles | time limit | 153; 987 |
| A bit set, and edges loaded ahead | All reachable callees | 836 | 211 |
| Strings loaded ahead | Substring search; top 10 by a string | 96; 139 | 44; 67 |
| Sort by an 8-byte prefix first | Deep page of a sort | 347 | 126 |
| Grouping between joins | Count of four hops through hubs | 16,002 | 58 |
| Degrees to filtered nodes | Pairs of callers of one callee, by kinds | time limit | 79 |
| One search from the far ends | `EXISTS` over `*1..3`, for every node | time limit | 25 |
| An equality before a key range | Symbols with one name | time limit | 1,405 |
| No search for loops in a table without any | Count of undirected 2-hop paths | 2,787 | 399 |
| A bit for each of the first 32 groups | `count(DISTINCT c)` by kind, over 80 M paths | 9,595 | 1,977 |
| Morsels sized from finished ones | Calls between packages | 1,377 | 840 |
| The first hop by key | A hub's callers by kind, cold on `s3` | 4,100 to 4,260 | 910 to 1,230 |

Costs elsewhere, against the start of this work, which other changes also separate from it:

- Point, 1-hop and 2-hop queries, interleaved one by one, took 3 to 10% longer: 0.106 to 0.112 ms before, 0.111 to 0.119 after for a point.
- Beside 8 concurrent counts of triangles on a server with 2 threads and a directory store, commits went from 2.2 / 6.3 ms (p50 / p99) to
  4.2 / 16.6, and point reads from 0.9 / 2.5 to 1.4 / 12.4. A client that disconnected left no work after 0.2 s.
- After one changed edge, a join over 7.6 M edges took 2.7 to 2.8 s on those 2 threads, for the new arrays.

## What failed

- A dictionary's strings were read where they were used, two dependent misses a row. A loop that only loads them first lets the misses
  overlap. The same held for adjacency lists.
- A morsel that reached a hub left the other workers idle: their many small outputs filled their channels.
- Morsels doubled in size before any had finished, so one worker got half of a small, costly input.
- Each conjunct and each projected value is a nested stream, so a program has at most 400 operators.
- `a.name = b.name AND a.id < b.id` was planned as a key range for each row, which is quadratic. An equality now wins over a range.
- A hub's callers with one column waited for the adjacency lists of the whole edge table, though their edges are one range of keys.
- A search for each row cannot answer `EXISTS` over a long path: every failing row visits the whole graph.

## Ranges between variables

A query that took 0.5 s on rows exceeded 20 s in batches. A `Choose` counted up to 4,096 index entries for each input row, where the
executor of single rows counts in rounds and stops at the smaller alternative. Two more cases gave up a cheap seek: `EXISTS` read a full batch of
index entries before it tested one, and reordering replaced a range between variables by a cross join.

Seconds, as the range of three runs, on tables of 300 to 12,000 nodes and 13,000 edges, with 4 threads and a load average of about 50.
The builds ran one after the other, and the last is a dev build. A figure without a range is one run.

| Change | Query | Without batches | Before | After |
|---|---|--:|--:|--:|
| A choice counts in the same rounds | 2 hops with `a.g < c.g` | 0.54 to 0.60 | time limit | 0.10 to 0.12 |
| `EXISTS` tests after 8, 16, 32... entries | `EXISTS` with `c.g > a.g` | 0.055 to 0.062 | 0.108 to 0.109 | 0.054 to 0.061 |
| No cross join instead of a range | Count over 2 keys for each row | 0.12 to 0.13 | 1.22 to 1.29 | 0.037 to 0.041 |
| | Count over half an index for each of 300 rows | 5.0 | 0.025 to 0.028 | 1.85 to 1.99 |

The last row is the cost: a cross join is far faster for a wide range. But it is quadratic for a narrow one, and no statistic gives the
selectivity of a range between variables. Counting the range for a sample of input rows could choose between them; it was not built.

## Not done

Parallel grouping, sorting and breadth-first search. Joins on graphs whose arrays do not fit. A pattern with two unbounded paths over one
table enumerates the first, since they must share no relationship.
