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

## Each query of the comparison with Kuzu

The [manual](../docs/analytics.md#comparison-with-kuzu) has the method and the summary. The build preceded release `88436a9`.

The times are milliseconds at commit `9f8be85`, built without LTO. Both systems had the same 4 cores of a 32-core AMD EPYC virtual machine
with a load average of 60 to 90, so single figures vary by up to a half. "First" is the first run of the query; one server answered them
in this order, so it includes building only the arrays that no earlier query had used. The next column is the median of three more runs,
with the slowest in parentheses. A ratio above 1 means that Kuzu is faster.

### Code graph

| Query | zograph, first | zograph | Kuzu, first | Kuzu | Ratio |
|---|--:|--:|--:|--:|--:|
| count nodes | 104 | 3.3 (3.5) | 13 | 1.7 (1.9) | 1.95 |
| count edges | 551 | 18.7 (22.7) | 53 | 38.3 (40.9) | 0.49 |
| filter on an integer | 152 | 9.4 (9.8) | 15 | 4.3 (10.0) | 2.17 |
| filter on three columns | 205 | 14.2 (14.6) | 39 | 23.1 (27.9) | 0.62 |
| lookup without an index | 812 | 38.7 (39.4) | 115 | 49.8 (54.8) | 0.78 |
| substring search | 81 | 62.0 (64.5) | 50 | 45.6 (48.1) | 1.36 |
| substring search in keys | 23 | 18.9 (25.6) | 31 | 32.2 (33.9) | 0.59 |
| regular expression | 91 | 129.8 (135.1) | 70 | 89.2 (111.5) | 1.45 |
| string function | 145 | 115.1 (167.0) | 95 | 55.4 (71.4) | 2.08 |
| sum and average | 38 | 33.8 (95.1) | 13 | 9.3 (10.5) | 3.61 |
| arithmetic and CASE | 18 | 18.6 (20.4) | 40 | 20.8 (23.3) | 0.89 |
| top 10 | 33 | 23.4 (23.6) | 44 | 31.6 (38.7) | 0.74 |
| top 10 by a string | 82 | 54.6 (55.0) | 64 | 47.1 (57.3) | 1.16 |
| deep page of a sort | 267 | 108.1 (148.9) | 523 | 525.7 (568.3) | 0.21 |
| few groups | 15 | 18.1 (19.0) | 38 | 39.8 (41.9) | 0.45 |
| groups of two columns | 29 | 31.4 (61.9) | 53 | 41.0 (46.5) | 0.77 |
| many groups | 81 | 76.0 (81.6) | 230 | 295.1 (305.5) | 0.26 |
| distinct values | 132 | 129.1 (132.8) | 185 | 156.9 (171.2) | 0.82 |
| edge property | 1,015 | 88.3 (103.7) | 135 | 118.3 (122.0) | 0.75 |
| join on a value | 51 | 43.3 (45.0) | 22 | 14.2 (16.4) | 3.05 |
| most called symbols | 1,857 | 53.9 (84.7) | 2,734 | 2,627.9 (2,631.5) | 0.02 |
| degree distribution | 57 | 53.5 (93.9) | 576 | 533.7 (663.4) | 0.10 |
| calls between kinds | 227 | 242.8 (287.9) | 988 | 1,206.9 (1,270.7) | 0.20 |
| filters on both ends | 23 | 21.1 (21.4) | 288 | 287.6 (309.2) | 0.07 |
| unused symbols | 28 | 22.0 (23.1) | 415 | 410.5 (418.2) | 0.05 |
| optional count | 873 | 44.8 (48.9) | 213 | 198.4 (201.9) | 0.23 |
| 2-hop paths | 128 | 123.4 (154.5) | 89 | 113.8 (119.9) | 1.08 |
| 2-hop paths with filters | 46 | 51.3 (66.6) | 362 | 395.0 (400.0) | 0.13 |
| calls between packages | 1,025 | 840.4 (876.2) | 3,591 | 3,183.1 (4,596.5) | 0.26 |
| files that use a package | 90 | 5.6 (5.7) | 11 | 9.5 (9.7) | 0.59 |
| triangles | 868 | 805.1 (823.3) | 4,993 | 3,926.6 (4,068.8) | 0.21 |
| mutual calls | 90 | 108.5 (137.2) | 4,166 | 3,633.5 (4,544.5) | 0.03 |
| mutually dependent files | 8 | 10.3 (21.7) | 108 | 127.8 (135.5) | 0.08 |
| pairs of files by calls | 2,528 | 2,441.6 (2,679.0) | 6,124 | 6,142.5 (6,177.6) | 0.40 |
| paths through hubs | 138 | 81.9 (100.9) | 10,309 | 10,807.4 (10,947.5) | 0.01 |
| symbols with one name | 2,112 | 1,782.8 (2,018.5) | 2,463 | 1,596.4 (1,902.5) | 1.12 |
| callers of a hub | 12 | 7.3 (8.7) | 300 | 179.1 (209.0) | 0.04 |
| all reachable callees | 224 | 254.2 (270.3) | 727 | 552.0 (854.5) | 0.46 |
| callers within 3 hops | 324 | 278.9 (280.5) | 509 | 648.1 (728.9) | 0.43 |
| distances | 172 | 167.4 (181.4) | 393 | 493.4 (531.2) | 0.34 |
| EXISTS over a path | 132 | 8.8 (9.3) | 83 | 91.7 (111.8) | 0.10 |
| paths of up to 4 hops | 9 | 8.2 (8.8) | 53 | 36.7 (47.7) | 0.22 |

### Social graph

| Query | zograph, first | zograph | Kuzu, first | Kuzu | Ratio |
|---|--:|--:|--:|--:|--:|
| LSQB 1: a long chain | 2,361 | 123.9 (145.9) | 2,258 | 2,422.7 (3,473.4) | 0.05 |
| LSQB 2: a cycle of four | 646 | 132.0 (150.0) | 2,958 | 3,338.6 (3,418.3) | 0.04 |
| LSQB 3: triangles in a country | 160 | 143.7 (144.3) | 2,772 | 2,809.5 (2,849.9) | 0.05 |
| LSQB 4: a star | 31 | 23.1 (30.9) | 400 | 358.8 (413.1) | 0.06 |
| LSQB 5: an inequality | 166 | 157.7 (175.2) | 835 | 982.9 (1,084.5) | 0.16 |
| LSQB 6: friends of friends | 1,128 | 1,159.6 (1,160.5) | 5,543 | 5,321.6 (6,057.3) | 0.22 |
| LSQB 7: optional edges | 57 | 55.7 (66.3) | 1,384 | 1,306.1 (1,475.1) | 0.04 |
| LSQB 8: a negated edge | 148 | 195.0 (205.7) | 2,211 | 2,626.0 (3,088.2) | 0.07 |
| LSQB 9: open triangles | 347 | 210.0 (274.2) | over 20 s | | |
| study 1: most followed | 57 | 33.4 (36.2) | 813 | 672.1 (835.2) | 0.05 |
| study 2: city of the most followed | 10 | 10.5 (11.0) | 1,554 | 1,123.9 (1,578.2) | 0.01 |
| study 3: youngest cities | 12 | 7.7 (11.8) | 14 | 14.2 (19.2) | 0.54 |
| study 4: ages by country | 7 | 6.5 (6.9) | 30 | 15.7 (23.1) | 0.42 |
| study 6: an interest by city | 59 | 6.1 (7.0) | 49 | 43.8 (45.7) | 0.14 |
| study 8: 2-hop paths | 20 | 25.6 (25.7) | 18 | 22.2 (22.6) | 1.15 |
| study 9: 2-hop paths with filters | 23 | 29.0 (29.1) | 200 | 210.0 (214.5) | 0.14 |
| SNB 1: friends with a name | 34 | 17.6 (18.6) | 74 | 58.0 (76.2) | 0.30 |
| SNB 2: recent messages of friends | 78 | 8.1 (14.4) | 152 | 111.5 (111.6) | 0.07 |
| SNB 4: new topics | 58 | 32.8 (121.4) | 114 | 90.3 (116.9) | 0.36 |
| SNB 6: tags that occur together | 47 | 42.5 (49.7) | 799 | 748.2 (751.3) | 0.06 |
| SNB 7: recent likes | 32 | 4.6 (4.8) | 28 | 25.2 (28.8) | 0.18 |
| SNB 9: recent messages within 2 hops | 608 | 24.1 (28.5) | 788 | 883.6 (995.6) | 0.03 |
| SNB 10: recommended friends | 109 | 15.0 (23.4) | 440 | 456.2 (459.6) | 0.03 |
| SNB 13: a shortest path | 3 | 1.9 (2.0) | 14 | 14.6 (15.0) | 0.13 |
