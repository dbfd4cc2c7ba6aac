# The exact rules of merges, diffs and deletions

[The manual](../docs/merges.md) gives the rules that users meet. This entry has the rare cases too, as the [model](merge-model.md) checks them.

## Merges

A merge compares each property of each row in the merge base, the source and the target. The base is the
latest common ancestor, so branches can merge repeatedly and in both directions. If there are several, the
base is their own merge. A property, row or definition on which they conflict counts as changed on both sides: it
conflicts exactly if the source and the target differ in it. What one base dropped and another changed stays in the base for this purpose.
If the bases conflict on an owner or a dangling edge, the same holds for every difference between them in that edge, its node and their units.
Two objects that different bases added under one name are one only if a side has merged them.
If one base replaced a table or column and a side has merged the old one with the new, the rows and values of the old one count as changed on both sides,
and its indexes and other columns as added by that side.
All NaNs are one value.

| Source and target | Result |
|---|---|
| Changed different properties, or made the same change | Both changes. An edge added on both sides is one edge |
| Gave one property different values, also in a row that both inserted | Conflict of kind `property` |
| One deleted a row, the other changed it | Conflict of kind `row` |
| Added a table or column of the same name and a compatible definition | One table or column; see below |
| One renamed a table or column, the other changed its values | Both changes |
| One dropped a table or column, the other changed it or its values, or inserted a row with a value other than the column's default; or they renamed it differently | Conflict of kind `schema` |
| Gave one name to different definitions, or one dropped what the other's new table, index or owner declaration needs | Conflict of kind `schema`, always refused |
| Changed the rows of one owner differently | Conflict of kind `owner` |
| One added an edge, the other deleted its node | Conflict of kind `constraint`. If the edge's side wins, the node is restored; otherwise the edge is dropped |
| The result has null in a required column | Conflict of kind `constraint`, always refused |
| Their changes together take a row past 1 MiB | `limit_exceeded`, with its `table` and `key`. Shorten it on either branch |

A commit that lands on the target while the merge runs is judged like an earlier one. `dry_run` gives the same answer as
the merge, commits nothing, and needs only the read right on both branches.

The target keeps taking commits during a merge. A merge of more than 5,000 rows or 4 MiB, or into more than 32 MiB of the target's rows, is a job and still
one commit. If it runs for more than 20 s, the HTTP request answers 503 `write_in_progress` with a `job_id`:
follow `GET /v1/jobs/{job_id}`, then resend the request for its receipt. The command line does that itself.
The job checks the commits that land meanwhile, and leaves at most 20,000 of their rows per table to the committer.

When a branch other than `main` merges more than 1,000 changes and has fewer of its own, it takes over the
source's files and applies its own changes to them. Every row then counts as written by that merge for
`unchanged_since`. A merge that brings a new index, or brings back a dropped column, rewrites that table.
Branches that each created one of their common tables or columns always copy changes.

The base of the next merge stays readable while both branches exist, however old it is, and also if it is on a
third branch or a deleted one. So does the base of any two versions that are within the retention, tagged or
pinned, for a later fork or a merge with `source_version`. A collection releases a base once no such pair needs it.

Several bases need their own base in turn, and those are kept too. One is unavailable only if it is more than 8
criss-cross merges back, or if `gc` of release 0.1.0 has collected it. A row does not need it if one of two later bases has
not changed that row in the commits that only it has, as long as those are retained and include no merge that resolved a conflict.
So branches that write different rows can merge each other for any number of rounds, if the merges take all tables. For other rows, the merge has the result that it would
have with that base, or is refused:

| The bases differ in | Result | Remedy |
|---|---|---|
| A row that is equal in the source and the target | Merged | |
| A row that differs between the source and the target | Conflict of kind `property` or `row`, whatever `on_conflict` is | Send a resolution with its `key`, or make the row equal on both branches |
| An owned row, and any rows of its owner differ between the source and the target | Conflict of kind `owner`, whatever `on_conflict` is | Send a resolution with the owner's `key`, and one for each row that is also listed |
| A row of a table that one side dropped, or dropped a column of | `version_expired` | Drop it on both branches |
| Their schemas | `version_expired` | Fork the target and apply the source's changes there |

An expired version can still be readable because a branch needs its files or has it as a base. A fork of such a
version has only those of the 8 levels that were kept for other branches.

### Merging selected tables

With `tables`, a merge is **partial**: it takes the rows, columns and indexes of those tables, and leaves all others as they are.

```sh
zograph merge pr/123 --table Note --table About
```

HTTP and MCP take `"tables": ["Note", "About"]`, Python `merge_branch("pr/123", tables=["Note", "About"])`, and Rust `MergeRequest::tables`. Dry runs and
resolutions work as in a full merge. A name selects the table that has it on either branch, so it can be a new, renamed or dropped table; any other name is `not_found`.
An edge table selects all endpoint pairs of its relationship type.

The merged version becomes the merge base of the selected tables only. Later merges and diffs, in either direction and through other branches, therefore
still have every change of the omitted tables, and do not repeat those that were taken. The log lists the commit with the kind `partial_merge`. For a
deletion or an expiry, the source stays unmerged, even if `tables` names every table, and the commit is one of the target's own.

| Case | Result |
|---|---|
| An edge or owned row would dangle between a selected and an omitted table | Conflict of kind `constraint`, whatever `on_conflict` is. Select the other table too, or add the node to the target. A resolution with `"take": "target"` instead discards the source's change, also for later merges |
| A selected table refers to an omitted one that the target lacks, or has created separately | `invalid_request`; select that table too |
| An owner has rows in both kinds of table | Only those in selected tables conflict or are replaced |

### Resolutions

On the command line those are `--take File=source` and `--resolutions FILE`. A resolution without `key` may use either name of a
renamed table, and two that differ are refused. For conflicts of kind `schema`, one for an endpoint pair covers the other pairs of its relationship type,
and two that differ resolve none.

A resolution is applied or refused. If it contradicts another, or takes an owned row from one side while its owner comes whole
from the other, the merge lists that row as a conflict that "cannot be applied".

### Dangling edges

A row whose owner is missing from the result dangles like an edge without its node. The winning side is that of the first resolution
for the edge, its node, the node's owner or the edge's owner, else the first for their tables, else `on_conflict`. If that side has
the node, the node is restored, and so is its owner; otherwise the edge is dropped. The unit of that node or edge comes whole from the
winning side, and the conflict's `message` names both owners. Edges that then dangle are resolved in turn. An edge whose node
is restored for another edge is no conflict.

| Case | Result |
|---|---|
| `on_conflict` is `fail`, and no resolution names the edge, its table, or the owner whose rows would be replaced | The edge is listed as a conflict, unless only a node that is in no unit is restored. So the resolution for one owner never removes rows of another |
| `on_conflict` is `fail`, the edge also has a conflict of its own, and no resolution names the owner whose rows would be replaced. That owner may be the node itself | The same |
| A resolution for another key wins, and `on_conflict` or a table's resolution gives the unit to the other side | Only the node is restored, or only the edge is dropped |
| Resolutions of edges or rows need one unit from both sides | The same. A unit that has come whole for one edge stays so: an edge that dangles as a result gets only its node from the other side |
| The unit's owner has a resolution for the other side | Refused, unless the edge's own resolution drops it. Then only the edge is dropped |
| The winning side does not declare the owner, and has deleted it | Its rows are deleted. If that side has written one of them, the merge is refused |

### Owned rows

An owner and its rows are one unit. They conflict, under the owner's table and key, if:

- both sides changed its rows, and these now differ;
- one side deleted the owner, and the other changed its rows; or
- the owner's own row conflicts, and either side changed its rows.

The result then has the winning side's owner with exactly that side's rows. Otherwise the owner's row merges property
by property, so a column that you maintain by hand does not conflict with an indexer. A merge is `limit_exceeded`
if one of these exceeds a quarter of the memory for jobs: the keys of its conflicting owners and dangling edges, at 128 bytes
plus their length; those of the owners that several merge bases have changed; the rows of conflicting owners, at 32 bytes.

| Case | Result |
|---|---|
| A table that only one side has | Keeps its rows, unless their owner is deleted |
| A row has different owners on the two sides | It comes from the side whose owner wins, or whose owner does not lose. If both win, or neither conflicts, it merges property by property. If both lose, it is deleted |
| A commit changes a unit that the source changed, while the merge runs | That unit is decided again. After the third time, writers of the merged units wait for the merge. If the merge is partial, resolves a dangling edge or an owned row, or rewrites an owned table, it is planned again, and fails with `conflict` at the sixth time |

### Identity of tables and columns

Each `create_table` and `add_column` makes a new object. It keeps its identity through renames, forks, merges,
reverts and restores. Dropping it and creating another of the same name, or renaming another to that name, is
a drop and an addition. A merge matches objects by identity. A table's name, its owner and each column's
definition (name, `nullable` and `default` together) merge like properties.

Names match only objects that the base lacks and that one side each has. Two such objects become one, in this and every later merge:

| Object | Becomes one if the current names are equal, and | Otherwise |
|---|---|---|
| Table | It has the same kind, the same endpoint tables, and key columns of the same names and types. Its rows count as inserted on both sides, and its other columns as added | Always refused |
| Column of one table | It has the same type. A different `nullable` or `default` is a `schema` conflict that `on_conflict` resolves | Always refused |

In a row of the base, a column that the base lacks is unchanged on a side where it has that side's default. If it is
unchanged on both, it takes the default of the result. A row that one side inserted keeps its values.

| Case | Result |
|---|---|
| A revert would bring back a table or column whose name another now has | Always refused: a revert never matches by name |
| `on_conflict` overrules a drop, and the dropping side has given the name to another object | Always refused |
| One side has merged two objects into one, and the other has them both, under two names | Always refused; drop one |
| A merge that made two objects one is reverted | They stay one object. A restore of an earlier version separates them |
| Both sides have an index on the same columns | One index, with the target's name unless only the source renamed it. Its table and columns are an index's only identity |
| One side renamed an index, the other dropped it | Conflict of kind `schema` |
| One side added or changed an endpoint pair of a relationship type, the other dropped the type | Conflict of kind `schema` for each dropped table. `on_conflict` drops or keeps the whole type. Likewise for a dropped column of the type |
| One side added an endpoint pair, the other renamed the type, or changed, swapped or replaced its columns, or changed its owner | Always refused; make the same change on both branches |
| Both sides added one endpoint pair under different table names | Always refused; rename one |

Release 0.1.0 identified an object by its first name. Where its history does not tell whether two objects are one,
the merge is refused until they have one name or one is dropped:

- Both sides created a table or column under one first name, and it now has two names.
- A table has two names, one side dropped and created it or replaced its rows, and the other side changed it.

A table that release 0.1.0 dropped and created under the same name merges as one table whose rows changed.

## The rows that a diff lists

| Change | Rows listed |
|---|---|
| A table or column is renamed, or a column is dropped | None |
| A column is added, or brought back by a revert or restore | Those without its default |
| A table is created or dropped | All |
| Another column has taken a column's name, by a drop and an addition or by a swap | Those whose value under that name differs, or is not the default of a new type |
| Another table has taken a dropped table's name | Those that differ under that name. If the key types differ, the first is dropped and the second created |

If there are several merge bases, the old state is their merge, and `other_merge_bases` names those besides
`from_version`. Where they conflict, it has the value or definition of the `from` side. The bases of partially merged tables are listed there too.

## Checked deletions

With `force=false`, a deletion is a `conflict` while the branch has unmerged commits. That is the default of the
command line (`--force` overrides it) and of MCP; HTTP, Rust and Python default to `force=true`. The branch's own
commits must have been merged into another existing branch, directly or through a fork, and some other branch must have those that it got from deleted
ones. Forks and full merges do not count as commits here. A merge that reached a branch other than `main` only through
deleted branches counts until `gc` has released their pins. No commit to the branch can land between the check and the deletion,
and concurrent deletions without `force` never remove the last branch that has a commit.
