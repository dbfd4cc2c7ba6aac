# Rows owned by a node

## Problem

Only the SCIP importer knew which rows belong to a file. A resolved merge mixed two imports of one file under one
`content_hash`, the importer skipped files with an equal hash, and deleting a `File` left its `Calls` for good.
Indexers with their own schemas had the same needs and no mechanism.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where ownership lives | In the importer and a merge hook for SCIP; in the schema | The schema: one declaration serves commits, queries, loads, merges and `verify` |
| A missing owner | Tolerate; refuse | Refuse, like a missing endpoint. Otherwise a row inserted beside its owner's deletion stays forever |
| Finding an owner's rows | A tree of its own; an ordinary index | An ordinary index, which loads, merges and backups already maintain. A column that leads a key needs none |
| Levels | Any; one | One. With a repository above its files, any two changes of the repository would be one conflict |
| Databases of format 1 | Declare at the next import; infer when the catalog is decoded | Infer. A deletion or a merge before the next import is then right too, at the cost of a table scan without the index |
| When a unit conflicts | Both sides touched it; both changed its rows differently | The second. The manual promised that a column added to `File` merges with an import on the other side |

## Finding conflicting units

Hashing each side's changes by owner is simplest, and was not built. It reads all changes of both sides, so updating a small branch
from a busy `main` would cost `main`'s changes. The merge now reads the applied side's changes, and then, for
each owned table, the cheaper of two supersets of the other side's: its changed keys if there are at most 64 for each
touched owner, or else the rows that the two sides list for those owners. The base needs no listing: a row that it has
and the kept side lacks is either still on the applied side or among its changes.

The committer cannot read the source, so it cannot redo a unit. The plan carries hashes of its owners, and a concurrent
commit to one of them makes it stale. A large merge can therefore fail beside an indexer that keeps rewriting one of its
files. Redoing only those units while catching up would fix that, and is not built.

## What went wrong

- The rows that a decision replaces were listed as "those that the applied side has not changed", by comparing bytes.
  The merge of two bases encodes its rows anew, so some rows were in neither list. The model of the manual found it, in
  8 of about 4,500 seeds. The listing now remembers which keys it has returned.
- A decision on a dangling edge was not checked again in the committer. The simulator found a lost edge, after a commit
  had restored its node during the planning.
