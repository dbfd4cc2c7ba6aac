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
