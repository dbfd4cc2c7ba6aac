# Joins, reachability, counts and scans

## Problem

Queries that start from a key were fast, but several kinds of analytic query had the wrong complexity: a join on a value
was a nested loop, some reachability queries enumerated paths, and a cold scan waited for the store on every page. This
entry covers those gaps. The executor that it describes handles one row at a time on one core.

## Figures

CPU milliseconds of the query's thread, as the range of three runs. Dev profile, in-memory snapshot of 200,000 nodes with
8 columns and 600,000 edges (3 out of each node), on a 32-core machine with a load average of 40 to 70. The builds ran
side by side, not alternately, and the same build varies by 30%. Each query exercises mainly one change.

| Change | Query | Before | After |
|---|---|--:|--:|
| Hash join | 50,000 x 50,000 rows on an integer | time limit of 20 s | 455 to 681 |
| Columns decoded on demand | Filter on one column | 268 to 376 | 156 to 232 |
| | Group by one column | 272 to 343 | 134 to 200 |
| | 20,000 whole nodes | 60 to 84 | 59 to 103 |
| | Seven columns of every row | 368 to 411 | 415 to 494 |
| Unused endpoints | `count(*)` of edges | 547 to 676 | 212 to 255 |
| Compact visited set | `-[*]->`, distinct ends | 3,944 to 4,344 | 2,343 to 2,715 |
| Cycles without a direction | `-[*]-`, distinct ends | memory limit | 4,697 to 5,571 |
| One search for each prefix | `-[*2..]->`, distinct ends | memory limit | 6,686 to 8,258 |
| Search from both ends | `EXISTS { (a)-[*]->(b) }` | 337 to 480 | 32 to 36 |
| Counted last hop | `count(*)` of 1.8 M 2-hop paths | 6,322 to 7,006 | 2,600 to 3,200 |

The last "before" is the build with all the other changes.

## Hash join

The table holds only a hash and the primary key of each row, and the equality stays in the filter after the join. So the
join only has to return a superset of the matches, in the order of the scan, and any input row may scan instead.

| Option | Verdict |
|---|---|
| Store decoded rows | Not built: hundreds of bytes a row, against 70 to 100. A match now costs one cached read instead |
| Fail when the table does not fit | A query with two input rows and a large table worked before, and would stop working |
| Implement the conversions of `=` in the hash | A second copy of the rules. Only the probe value is converted, by the same function; other mixes scan |
| Build at the first input row | A single row, or `LIMIT 1`, would pay for a whole table. The second row starts the build |
| Build inside the operator, behind a lock | Can deadlock: operators read ahead, and a stream that holds the lock may not be polled again. The outermost pipeline polls the builds |
| A table for each pipeline instance | `OPTIONAL MATCH` and subqueries create one instance for each row. Tables belong to the run, until its next write |
| A join as the first operator of a `Choose` | Its row count depends on memory, so the order of the result would not be repeatable. Between two full scans the join replaces the choice, which loses if there is one input row and the other table is much smaller |

## Reachability

A shortest path repeats no relationship, so a search of nodes is exact for a lower bound of 0 or 1, except for the origin.
Without a direction, the origin is an end only if a cycle passes through it. The search labels each node with the first
node of its path; an edge between two labels closes such a cycle, and the two distances give its length.

For a higher lower bound, a search of walks would be wrong, since a walk can repeat a relationship. The paths one short of
the bound are enumerated, and each is continued by a search that avoids its relationships. That costs prefixes times
edges, and its rounds of cold reads are less concurrent, so it is used only if the upper bound is at least 3 higher. That
threshold is an estimate, not a measurement.

## Columns

An entity keeps its encoded row, and a property decodes one column. Computing the needed columns in the planner was not
tried: aliases, lists and paths hide which are read. The cost is that reading nearly every column is 10 to 30% slower. A
write decodes at once as before, because it would otherwise hold each changed row twice.

## Read-ahead

Keeping one scanner across pages would have put it outside the transaction, which merges its own writes and records the
ranges that it reads. Each page instead states how many bytes preceded it, and its scanner starts with the window that
those bytes earn. The loads of the previous page are still in flight in the cache, and are joined.

Sequential round trips for 800,000 rows (49 MB) in pages of 4,096, in virtual time (`scan_in_pages_keeps_its_read_ahead`):

| Cache | Restarted | Continued |
|---|--:|--:|
| 4 MiB | 114 | 114 |
| 32 MiB | 114 | 22 |
| 256 MiB | 114 | 7 |

Through a server on the emulator's `s3` profile, the first `sum(n.size)` over 2 M rows of about 100 bytes took 6.5 to
7.7 s with the previous release (release profile), and 2.7 to 3.0 s with all these changes (dev profile), in three runs
each. That is about 70 MB/s, against a target of 200. A second run took 1.8 to 2.1 s.

The first version also continued with a 4 MiB cache, and loaded 1,443 blocks instead of 783, since blocks were evicted
before their use. The window is now at most a sixteenth of the cache, and off below 16 MiB. Many concurrent long scans
can still evict each other's blocks; that was not measured.

## Later

[query-batches.md](query-batches.md) adds batches, several cores, statistics, and intersection for cyclic patterns.
