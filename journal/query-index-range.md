# Index ranges that match many rows

## Problem

The planner has no statistics, and used an index for any range. Each entry then cost a random read of its row, so
creating an index made a query on half of a 5 M-row table slower, or fail at the time limit.

## Options

The same query on the same version must return the same order, and stored sizes change with compaction. Only the last
option was built.

| Option | Verdict |
|---|---|
| Choose by stored row counts when planning | The order of rows would change with compaction |
| Scan the table above a fixed number of entries | Repeatable, but 100,000 matches in 100 M rows would then fail |
| Always sort the keys of the whole range | `LIMIT 10` would read the whole range |
| **4,096 entries in index order, the rest in key order** | The rest comes from sorted keys or from a table scan. Both give one order, so stored counts can choose |

## The threshold

`sum(n.size)` over a range of an index that is uncorrelated with the key, on 3 M rows. Dev profile, on a 32-core machine
with a load average of about 40, so the figures are rough. Each is the range of three runs. Without the index, five
runs took 3.8 to 6.5 s.

| Matching rows | Sorted keys | Table scan |
|--:|--:|--:|
| 1% | 0.11 to 0.19 s | |
| 7% | 0.64 to 1.23 s | 1.81 to 1.96 s |
| 20% | 2.78 to 3.88 s | |
| 24% | 3.61 to 3.87 s | |
| 27% | | 2.58 to 3.21 s |
| 50% | | 2.85 to 4.00 s |

The first guess, 1/16 of the table, scanned too early; 1/4 was past the crossing. It is 1/6. The scan beats the plan
without an index, because it drops a row before it becomes a row of the query.
