# SCIP imports lost files, merged symbols and missed dependencies

Model testers found these faults by comparing the import with `scip.proto` and with the output of real indexers. The tests are in
`crates/zograph/tests/database/load/scip_mapping.rs`.

## Dependencies

`Calls` had only references to methods and macros from inside a definition. In Django 5.2, 5,638 symbols had a reference and no
caller: 82 methods, 1,765 types and 3,791 terms. A dead-code query therefore reported live code, such as `ValidationError`.

| Question | Options | Choice |
|---|---|---|
| Types and terms | More rows in `Calls`, or a new table | The table `Uses`. Its 27,609 rows would have nearly tripled the results of existing queries on `Calls` |
| The source of a top-level reference | The `File`, the module's symbol, or a new symbol | The module's symbol, or else a new one for the file. An edge from `File` needs a second endpoint pair, and breaks `caller.id` |
| Import statements | Detect them, or keep them | Keep them. `scip-python` 0.6.6 and `scip-typescript` 0.4.0 do not set the role `Import`, and `from lib import f` has the same occurrences as `lib.f()`. An extra edge is safer than a missing one |

The counts of both tables now sum to 57,379, which is the number of Django's references to those four kinds. The store grows from 9.3
to 10.7 MB. An import over a graph of 0.2.0 writes 1,285 `Calls` and all of `Uses`, with no migration, because it compares every edge.

The memory estimate used to assume that any symbol can be a caller. With types and terms as targets, that would have refused
documents that fit. It now bounds the sources by the number of enclosing ranges.

## Paths and packages

| Input | Effect before | Now | Rejected option |
|---|---|---|---|
| `--prune` without documents. `scip-python` writes its metadata long before its first document, so a killed run leaves this | Deleted the repository | Refused | Skipping the prune hides the indexer's failure |
| A root that ends in `/.` | Every project was repository `.`, and pruned the others | Normalized | A URL parser cuts an unencoded root at `#` or `?` |
| Concatenated indexes with different roots | All files went to the last root | Refused | |
| `./a`, `src\a`, an absolute path | A second `File` | Normalized | A refusal leaves users without a remedy, since they cannot edit an index |
| `../shared/a.ts` | Stored as written | Stored in its shortest form | `scip.proto` forbids it, but `scip-typescript` writes it for an ordinary `include`. Skipping it would drop definitions |
| An unnamed package | Repositories shared symbols | The package `./REPOSITORY` | The bare repository name can equal that of a published package |
| `is_implementation` on a symbol without a definition | No edge | An `Implements` edge | |

An index that is cut between two documents is a valid index, so `--prune` still deletes the missing files.
