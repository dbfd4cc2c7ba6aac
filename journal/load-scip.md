# Mapping SCIP to tables

## Problem

Indexes are imported again and again, for whole repositories or a few files, and by different jobs. An import
should write only what changed and must not disturb what other files and repositories contributed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Symbol key | With or without the package version | Without: with it, Django 5.2.1 would share none of its own symbols with 5.2. Without it, 3 are new |
| Documentation | On `Symbol`, or on `Defines` | On `Defines`. A `Symbol` row is then a function of its key, so an import that only refers to it cannot erase its documentation, and a symbol defined twice has no winner to choose |
| Occurrence key | Position, or ordinal | Ordinal: an inserted line then updates rows, where positions would delete and insert them |
| Edges between symbols | Shared, or keyed by file | Keyed by file, so that each has one owner to replace it |
| Local symbols | Import, or leave out | Left out: they are 26% of Django's occurrences and 48% of regex-automata's, and link no files |
| Write path | Mutations, or the bulk loader | The loader, with tombstones: a first import of Django has 260,000 rows, over the limit of a commit |

## Result

From Django 5.2 to 5.2.1, the content hash skips 866 of 883 files. Of the other 17, the row comparison writes
5,087 rows and deletes 16. Nearly all are `References` and `Defines` that keep their keys and change their positions;
positions relative to
the enclosing definition would avoid most, but would make a lookup by position a join, and were not tried.

The tables are created in a commit of their own. Creating them in the load's commit would need a second path
for schema changes in the committer, for an event that happens once per branch and leaves only empty tables.

## Later: exact imports, and small ones as commits

The content hash no longer skips a file: a merge or a commit can change its edges and leave the hash
([owned-rows.md](owned-rows.md)). An index of a few files is an ordinary commit, since a job for each file reached
5.7 files/s.

`clients/python/benchmarks/measure_imports.py` switches the 32 largest files of Sphinx (documents of at least 100 KB)
between 7.4.7 and 8.1.3, which changes about 1,580 rows each time. Three servers of 10 threads on the emulator's `s3`
profile; single runs, on a machine with other work.

| Variant | Result |
|---|---|
| The sender sends records, and the committer converts them and looks up every symbol and endpoint | 219 CPU-seconds in the committer's server for 4,000 imports and the bulk imports around them |
| The sender encodes and sorts, and only new edges' endpoints are looked up | 149 CPU-seconds for the same. The two changes were not measured apart |
| That, driven through one Python client | p50 1.4 s at 200 files/s, while the servers answered in 237 ms on average. The client was the limit |
| That, driven by plain HTTP requests | 200 files/s at p50 219 ms and p99 485 ms; small commits beside them p99 251 ms, and 184 ms alone |

A large import withdraws its rows of a file that changes meanwhile by writing the current rows above its runs. Beside
60 imports/s of all 193 files it took 5.4 s and kept 167. Beside 200 large files/s, at a load average of 68, it took
71 s and the indexers were throttled for most of that time; [one cause](bug-stale-plan-stops-writers.md) is fixed. Each round of catching up reads
every changed row and patches each changed file again. Removing kept files from the runs would avoid the second, and is
not built.
