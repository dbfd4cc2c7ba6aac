# Query planning without statistics

## Problem

`(a {id: $a})-->(x)-->(b {id: $b})` costs 10 reads from one end and millions from the other if that is a hub, and only
the data says which. But the same query on the same version must return rows in the same order, and the order follows
the plan.

## Options

| Option | Result |
|---|---|
| Row counts from run metadata | Not built. They include overwritten rows and change with compaction, so a pinned version's order would change. They also say nothing about one node's degree |
| Fixed rules: key, then outgoing, incoming, index, range, scan | Stable and cacheable by text and schema, but a pattern that starts at the hub of the test graph would read its 3,000 edges for 2 rows |
| **Rules, and one race per pattern where two starts are comparable** | Chosen. Both first steps are counted to 16, 256, then 4,096 rows, and the shorter continues with the rows already read. The counts are a function of the version. At most 16 rows on that graph, from either end |

Three rewrites remove work that the language does not need. `ORDER BY` in key order has no sort. A variable-length
pattern under `DISTINCT` or `EXISTS` visits nodes, not paths: 1,001 rows instead of exponentially many for 500 hops
along a chain with skip edges. A start key that is only expanded is not looked up, since an edge implies its ends.

[query-batches.md](query-batches.md) later added statistics for the queries whose result does not depend on the order of rows.

## What failed

- The race also fired for `WHERE f.path >= $after` on the far end of a hop. That hid the edges' order, so each page of
  references sorted all later ones. Edges are sorted by their far key, so a key range on that node is no longer a rival.
- Skipping the start lookup was wrong when the hop's own key condition read another column of the missing node: an
  error instead of no rows. The default 3,600 random queries did not find it; query 163,000 of a longer run did
  (`ZOGRAPH_TEST_GRAPH_COUNT`). After the fix, 300,000 agree.

## The parser

See [query-parser.md](query-parser.md).

## Unknown names

The standard says that an unknown label matches nothing. With typed tables that turns a misspelling into an empty
answer, or with `NOT` into a wrong one, so it is an error. The conformance runner once selected the standard behavior, and exact
types, through two engine options that no server set. Outside the temporal category it passed 2,302 of 2,381 scenarios
with them, and passes 2,268 of 2,371 without; the options are deleted.
