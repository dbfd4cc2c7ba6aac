# Merges against a model written from the manual

## Problem

A Python model of merges, written from an earlier `docs/branches.md`, disagreed with release 0.2.0. It generates histories of three branches with owned
rows that move between owners, and resolves each listed conflict at random. In 1,000 histories (seeds 9109000 on), 24 of 4,732 merges had another result than
the model's, and 372 dry runs listed other conflicts. Each could be a wrong merge.

## Method

The model's rules were rewritten from the present manual alone. Each dry run and result was recorded, so that a change of a rule could be replayed in seconds. When
those 1,000 histories had no difference left, 2,200 new ones ran, 100 of them with enough other rows for the merge to adopt files or to run as a job. The merge code was
read only for the eight differences that the new histories showed. The model is not in the repository.

## Verdicts

| Difference | Example seed | Verdict |
|---|---|---|
| The owner's resolution decided a dangling edge before the edge's own did | 9109007, 9109022 | Outdated model |
| An edge's resolution replaced a unit whose owner has a resolution for the other side. Now only the edge is dropped, or the merge is refused | 9109007, 9109000 | Outdated model |
| One owner's resolution removed rows of another. Now the edge is listed | 9109012 | Outdated model |
| The resolution of an edge's own conflict replaced its node's unit | 9109983 | Outdated model |
| Resolutions of rows need one unit from both sides, so it does not come whole | 9109523, 9109637, 5570298, 5570606 | Outdated model |
| Resolutions that contradict each other are refused | 9109222, 9109962 | Outdated model |
| An edge has a conflict of its own although an owner's resolution covers it | 5550517 | An error of the new model |
| A node in no unit is restored without a resolution for the edge, since no row is replaced | 9109019 | Unclear manual |
| An edge whose node is restored for another edge is not listed | 9109478 | Unclear manual |
| A restored node brings its owner back | 9109712 | Unclear manual |
| A unit that came whole for one edge stays so when an edge that dangles as a result needs a node of the other side | 9109551, 9109841 | Unclear manual |
| The resolution of an edge's own conflict replaced a unit that no conflict had named, if the edge's node is the owner itself | 5560015, 5550139, 5550644 | **Wrong merge** |

The manual now states the four unclear rules. Of 22,751 recorded dry runs and 15,575 merges, the final model differs from release 0.2.0 only in the three of the last row.
Its last two corrections were made on those same records. The old model differs in 149 of the results, and the new one has the product's result for all of them.
Where resolutions contradict each other, the model requires a refusal, but not which of them is listed.

## The wrong merge

- **Symptom:** One side changed an edge of a file. The other moved the file's symbols to another file, and deleted it. The edge was the only listed conflict, and
  its resolution also moved the symbols back, without any of that side's changes to them.
- **Cause:** [The rule against this](bug-edge-resolution-replaces-unnamed-unit.md) exempted a node that is an owner. The side that deleted an owner has no rows in its unit, so
  no row can disappear, but rows that have left the unit are still replaced.
- **Fix:** No exemption. With `on_conflict=fail`, the edge is listed as dangling until a resolution names the owner.
- **Cost:** One more resolution in that case.
- **Test:** `resolution_of_the_own_conflict_of_an_edge_of_an_owner_replaces_no_unnamed_unit`.
