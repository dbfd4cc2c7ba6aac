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
71 s and the indexers were throttled for most of that time; [one cause](bugs/stale-plan-stops-writers.md) is fixed. Each round of catching up reads
every changed row and patches each changed file again. Removing kept files from the runs would avoid the second, and is
not built.

## The exact mapping

Not imported: local symbols, diagnostics, source text, relationships other than `is_implementation`, and the documentation of external symbols. Identical
occurrences count once. A symbol that a file describes several times, as for overloads, gets all their distinct texts. An ID over 4,096 bytes ends in a hash, and documentation is cut at 256 KiB.

### Calls and Uses

`Calls` leads to the methods and macros that a symbol refers to. `Uses` leads to the types and terms, such as classes,
fields, constants and variables. SCIP does not tell a call from another reference, so the target alone selects the table:
`raise ValidationError()`, and a call of a TypeScript function that is declared with `const`, are in `Uses`.
Match `[:Calls|Uses]` to follow every dependency, as the example queries do.

An edge starts at the first of these symbols that exists:

1. The innermost definition whose enclosing range contains the reference. Some indexers write no enclosing ranges.
2. The file's module: the `namespace` or `meta` symbol that is defined at line 0, column 0. `scip-python` names it `__init__`.
3. A `namespace` symbol that the import creates for the file, with an ID such as ``zograph . ./shop `src/main.c`/``.

A reference with the role `Import` or `ForwardDefinition` gives no such edge. `scip-python` and `scip-typescript` do not set
`Import`, so a module has an edge to every function, type and term that it imports by name.

### Paths

The import percent-decodes the project root, and resolves its `.` and `..` components. A root without a directory name, such as
`/` or `.`, needs `--repository`. Concatenated indexes with different roots are refused.

| A document's `relative_path` | Path in the repository |
|---|---|
| `src/a.ts`, `./src//a.ts` or `lib/../src/a.ts` | `src/a.ts` |
| An absolute path or `file:` URI | The part below the project root. It is refused if it is outside the root |
| `src\a.ts` | `src/a.ts`, unless the root is an absolute POSIX path, below which `\` is part of a file name |
| `../shared/a.ts`, which `scip-typescript` writes for a file outside the root | Unchanged. The file belongs to this repository, even if another one has it too |

Documents with the same resulting path form one file.

### Tables of format 1

Their files own their edges too, but `Calls`, `Contains` and `Implements` lack the index on `file`, so deleting a file
scans them. The first import on a branch builds those indexes, in commits before its own. It also deletes the edges
whose files were deleted earlier.
