# The keys of a copy contain its ID

**Problem.** A backup checks its destination and then sends a deletion or a put. If it is paused in between while the destination is emptied and used again, that request
reaches the new database. A deletion hits a restore of an earlier backup, because all copies of a source have the same file IDs. A put hits any database: a marker without
a head means a lost branch, an intent without a head a given-up one, and a head or token list that is created where none existed passes its condition.

| Option | Judgement |
|---|---|
| Check again, or give requests a deadline | Shortens the window only. Safety must not depend on a clock |
| Deletions with `If-Match` | The two objects have the same bytes, and so the same tag. It does nothing for puts |
| Never delete in the copy | The copy grows without limit, and the puts remain |
| Readers ignore objects with a foreign ID | Needs a rule for each kind of object, and does nothing for deletions |
| One prefix for the whole copy | Moves `access/`, which bucket policies and the directory store's file modes name |
| **A segment `copy-ID` after the first, in every key that a backup writes and a database relies on** | Chosen, and the only one built |

`Store` adds and removes the segment, so no other code builds different keys. A process learns the ID from `heads/main`, which costs no request: servers and commands read
that head first, and a read of a missing head already did. Only a read of the tokens or a listing by a node that has seen no head needed one more get.

Four keys stay shared. `heads/main` and its marker exist in any database, and are only created or swapped conditionally. `last-backup` counts only if it equals the state, and `key-counter` only grows.

**Limits.** Another tool's snapshot of the same copy is the same database with the same keys, which no design can tell apart; a backup [repairs it afterwards](bug-paused-backup-damages-snapshot.md). A destination of release 0.2.0 keeps its keys, since
renaming means copying everything; its delayed puts can still reach a database that is not a copy.

**Tests:** `delayed_deletion_of_a_backup_spares_a_restored_earlier_backup`, `delayed_put_of_a_backup_changes_nothing_in_a_new_database`.

**Faults of the first version.** A copy that had lost both `heads/main` and its marker counted as an empty store, because its other keys were unknown, so a server created a new
database without tokens there. A head or an intent of any copy now proves a database. So does a stray one that a backup has put into an emptied destination, until it is deleted.
On a store that applies `If-Match` to a missing key, a swap first gets its key, and that get added the segment a second time. Every backup
to MinIO failed. Only the suite's run against MinIO showed it; `every_request_has_the_segment_once` now covers that path.
