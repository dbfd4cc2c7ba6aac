# Identity of tables and columns

## Problem

Format 1 derived an ID from the first name of a table or column, so that two branches which create the same
table agree on its ID and a merge needs no mapping. The usual migration, "build under a staging name, then
rename", breaks that. A dropped table's ID went to the next table called `Staging`, and a merge then moved
rows of `Author` into `Book` without a conflict. Two unrelated tables that began as `Staging` were one to
`on_conflict`. Conversely, one column that reached its name by a rename on one side conflicted with itself.

## Options

| Option | Result |
|---|---|
| Keep name hashes, and never reuse one on a branch | Not built. It fixes linear history only: two branches still give `Staging` one ID |
| Keep name hashes as storage IDs, and add a random identity | Not built. Both-added objects usually need no translation, but unrelated tables collide in storage all the time, so the rare path is the dangerous one |
| Random IDs; every part of the merge looks objects up by identity | Designed, then dropped. Rows, drops, merge bases, diffs and owned rows each match by ID, and each would need the same mapping |
| **Random IDs; translate each version once, where it is opened** | Chosen. Everything behind `State` still matches by ID |

## Design

- An identity is 63 bits from the request's nonce, so every evaluation of a request gives the same one. The
  table ID and the 28-bit column ID derive from it, and are only storage addresses.
- A merge that unifies two objects keeps the target's ID and stores both identities. A later merge, whose base
  or source has only one of them, still finds the object. Criss-cross bases need no rule of their own,
  because the two sides are translated first and supply the aliases.
- A column ID that collides gets a free one in the translation. Collisions and unified columns therefore share one path.
- IDs on a branch never change while the object lives, so the change feed, row history and running jobs need no
  translation. The price is that a merge does not adopt the source's files if any ID differs. It copies the changes.
- A revert never matches by name. Otherwise reverting the drop of a column would pour its old values into the
  column that replaced it.
- `unchanged_since` cannot compare identities, because the request has only a version, which may have expired. The
  catalog keeps one empty row for each name that a drop or rename has released. Tombstones would be purged, and
  then fail guards on unrelated tables. A restore writes the schema and keeps those rows.
- A new endpoint pair against an `ALTER` of its type is a conflict. Applying the change to the pair would guess: the
  mutation API can alter one pair on purpose.

## Format 1

A name hash counts as an identity, with two refusals: one hash under two names that the base lacks, and a table
under two names whose rows one side may have replaced while the other changed it. The second also refuses a
plain rename by format 1 after a replacing load; giving the table one name on both sides resolves it. A table
that format 1 dropped and created under the same name cannot be told from one whose rows were deleted, and
merges row by row as it did.

## Costs

A table that both sides created has no common files, so each later merge whose base is on the other branch
scans it. That was so before. Identities are never forgotten: 8 bytes for each unified object.

## A table or column that one merge base has replaced

"Criss-cross bases need no rule of their own" was wrong. One base changed `Note`, the other dropped it and created
another, and one side later unified the two. That side's aliases gave both tables one ID in the bases too, so their
merge held the old table's new rows and index as undisputed. The side that had only the new table seemed to have
deleted them, and the merge removed them without a conflict. The simulator found the missing index.

The merge of the bases now compares identities, and leaves out a table whose ID another table has in one base. The
old table's rows and indexes count as added by the side that kept them. A conflict would also be defensible, since the
other side has dropped them, but one ID cannot stand for a disputed table and an undisputed one in the same base.
A replaced column lost its values in the same way, and follows the same rule. There the simulator's model shared the
mistake, so it now records the identities of each base's columns.
