# The merge of several merge bases

## Problem

After a criss-cross merge, the base is the merge of the merge bases. The first release computed it with too little
information, and the reproductions of four reports had three causes:

| Cause | Effect |
|---|---|
| The bases' schemas were merged without looking at rows, so a drop always won over changed values | Both branches had kept the table. It counted as added on both, and a row that one deleted later came back |
| A conflict made the whole row ambiguous | Every later change of that row conflicted, and `on_conflict` undid an update that only the target had made |
| A diff took the first base and ignored the others | It listed the changes of the other bases, which the merge would not make |

The simulator's model and the older model test had copied the first two rules from the code, so neither could fail.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Use one base | Silently undoes changes of the other |
| Refuse whenever the bases conflict | Two branches that resolved one conflict could never merge again |
| Resolve the bases' conflicts for one side | A side that chose that value counts as unchanged, so the other side's choice wins without a conflict |
| Use the value of the bases' own base, as Git does for a deleted and modified file | A side that returns to that value counts as unchanged |
| **Keep exactly the conflicting property, row existence or definition ambiguous** | Chosen. It conflicts if the sides differ in it, and everything else merges normally |

The schemas are merged twice, once for each side, and the base keeps what either result has. That needs no knowledge of
the schema rules, which changed at the same time. A definition that the results disagree on gets the empty name, which no
real one has, like a conflict marker in Git. This replaced a blanket refusal of any schema difference after conflicting bases.

The price: if both branches resolved a conflict alike and one then changes that very property, the next merge conflicts.
The bases do not record that resolution.

A diff needs values where the base is ambiguous. It takes those of the `from` side, so it lists such a row exactly if the merge would conflict.

## A fork of its own name

The collector took every pin whose holder had the pinned branch's name for the pin of a restore, which is never a base.
A branch that is re-created from its own earlier version has such a pin too. Reading the holder's log entry would tell
them apart. Instead the special case is gone: a restore's pin follows the general rule, and stays until the restore leaves the retention.

## The model test

`tests/database/branch_model` follows `docs/branches.md`: whole states, a graph of commits, an identity for each created
object, and diffs applied by name. It skips the few merges that the manual does not specify, such as those with an ambiguous default.

| Found in the first 4,500 seeds | Outcome |
|---|---|
| A table drop conflicted with a column order that differed from the merged base's | Fixed |
| A row's history stopped at a table that was replaced twice, or by dropping an empty one | Fixed |
| A rename against a changed default conflicts | The manual now says that a column's definition merges as one value |
| Two bases add one name, and reverts or restores then separate the two objects on both sides | Unspecified. The product keeps them apart, or refuses the merge for the duplicate name |

```sh
ZOGRAPH_TEST_SEED=0 ZOGRAPH_TEST_SCALE=150 cargo test -p zograph --test database branch_model::small
```
