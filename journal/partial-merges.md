# Merges of selected tables

**Problem.** A pull request's branch has a code index, which conflicts with that of `main` and can be recomputed, and notes, which cannot. `--take TABLE=target` settles only
conflicts, so the rest of the stale index still merges. The hard part is what later merges should compare with.

## What the merge records

Only the last option was built.

| Option | Judgement |
|---|---|
| Nothing, like a cherry-pick | A note that `main` deletes comes back with the next merge, and one that the branch edits conflicts with its own earlier text |
| An ordinary ancestor | The changes of the omitted tables count as merged, and are lost |
| The last merged version for each source and table | Wrong as soon as the rows travel through a third branch, or both sides take from each other |
| **Each table has its own graph of commits** | Chosen. A partial merge is an edge in the graphs of its tables, and a full one in all |

Everything that holds for merge bases then holds for each table, with the same code: several bases and their own bases (`merge/base/opening.rs`), and the bases that `gc` keeps,
which runs its analysis once more for each partially merged table and releases a pin only if no run needs it.

A table's version vector is stored as its difference from the shared one. `main` gains a row for each pull request, so a comparison must not scan them. Each partial merge is
therefore also numbered within its target, and lists the elements that it has raised. The shared vectors tell which branches one side has more of, and their counts tell which
partial merges. My first idea was to key that list by the commit's version, but reading the version serializes a merge with every other commit.

## How the rows are merged

In the omitted tables, the base and the source are replaced by the target. The schema merge, units, the search for dangling edges, jobs and catching up then run unchanged, with two exceptions:

- **A reference between the two kinds of table.** With `on_conflict=source`, the ordinary rule would drop an omitted edge, or drop a selected edge whose node the real source has.
  With `target`, it would silently discard notes. So only a resolution for the target's side settles it.
- **A commit to a merged unit while the merge runs.** Deciding that unit again takes its omitted rows from the source, which is the target's earlier version, and undoes the commit. The merge is planned again instead.

The commit has its own kind, because a checked deletion and the inference of an unavailable base both assume that a `merge` holds only changes of its ancestors.

## Checks

The model in `partial_merge_model.rs` has explicit sets of ancestors for each table. It predicts the rows and the number of conflicts of every merge among four names, with deletions,
re-creations, compaction and `gc` in between. One uncommitted build had a switch for each of these edits:

| Edit | Failing tests |
|---|---|
| No base for a single table | 6 |
| The source's own partial merges are not read | 3 |
| `gc` analyses only whole states | 3 |
| Bases of bases ignore partial merges | The model |
| A plan ignores a concurrent partial merge, or decides a unit again | 1 each |

**Wrong guesses.** The substituted source has an omitted row without its deleted owner, which looks like what format 1 left behind, and that rule overrode a resolution.
And seed 318 failed because of the model: if one base deletes a row and another changes it, only the row's existence is ambiguous, not its values (`merge-bases.md`).

## Measurements

One server on a directory store in memory, a dev build, and the Python client, together on two cores of a busy machine. Full and partial merges alternate. The first three rows have the median
and the slowest of 30 merges in one run; the others have each of three merges.

| Merge into `main`, in ms | Full | Partial |
|---|--:|--:|
| One row, before any partial merge | 2.5, 3.1 | |
| One row, among the first partial merges | 3.4, 13.9 | 3.2, 7.7 |
| One row, after 3,000 partially merged branches | 5.2, 11.0 | 5.3, 10.8 |
| One row, beside 500,000 changed rows of an omitted table | | 5, 8, 14 |
| 200,000 rows | 372, 453, 527 | 382, 442, 571 |
| One more row, after that partial merge | 7, 8, 11 | |

Updating a fork from before those 3,000 merges took 115 ms. The command line took 54 ms for one row, with the start of its process.

## Limits

- The rows of a partial merge stay in the lineage, like those of a full one.
- `gc` reads the lineages once more for each partially merged table whose source still has versions. That has not been measured.
- The simulator's workload has no partial merges.
