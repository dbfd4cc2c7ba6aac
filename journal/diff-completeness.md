# Diffs that lead from one state to the other

## Problem

A diff paired tables and columns by ID, and skipped rows with equal stored bytes. Its reader sees only names. Dropping
a column and adding it again erased every value with an empty diff. A revert or restore brought values back from
unchanged bytes. A renamed column looked like a drop and an addition, and indexes were not reported at all.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Report a mapping of columns, and list no row | Cheapest, but a reader of the earlier format keeps the erased values, and a reviewer sees none of them |
| List every row after any schema change | Adding or renaming a column would cost the whole table |
| Match everything by name | Swapping two tables, which was already complete without rows, would list both |
| **Match columns by name, and tables by identity unless one takes a dropped table's name** | Chosen |

A row is listed exactly if the value under one of its names differs. Only a rename to a new name needs the added
field `renamed_columns`. Tables keep their identity because `before.table` and `after.table` already express any permutation.
The exception is needed because row changes carry only a name: the deletions of a dropped table would hit its successor.

A table is scanned only if equal bytes can mean different values: a name has another column or another default,
or the old rows may hold hidden values of a column that the new state has.

Index changes have their own list. As entries of `schema_changes` they would have had equal `before` and `after`.

## Row history

The history jumped from one version of the stored row to the previous, which misses a schema change. It now also stops
at each change of the table's definition. Doing that for an absent row would reach expired versions, and mark the complete
history of a new row as truncated, so there it stops only if the table's name may have been released.
The first version used the last drop of any tree for that, and missed the drop of an empty table, which has none.
