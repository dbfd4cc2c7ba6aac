# A token with row rights changed the metadata of other tables

**Found by** a model tester of rights and transactions. The merge, the lease, the dead job and the dry run were found while fixing it.

**How it showed.** A token with rights on `Note` only

- added and dropped columns of any table in one commit, or merged a fork that had. The IDs of dropped columns filled the schema's 1 MiB, and the administrator could create no table.
- deleted absent `File` rows, or imported an unchanged index. A concurrent large import then skipped those files.
- took a lease for a job, which delayed the writers of every table that the job had read.
- was refused a write whose ID a dead job held, because the abort of that job counted as its own effect.
- got a successful dry run of a merge that was `forbidden`.

**Cause.** The check exempted four trees as a whole, and compared schemas without their history of IDs. A request for a lease ends in an error, which was not checked.

**Fix.** Each effect must belong to a permitted table, and an unknown key is refused like an unknown tree.

| Effect | Rule |
|---|---|
| A setting | Its writer declares the trees that it affects (`Transaction::put_setting`). The record of an import affects `File`, and while a job can read it, all tables of the import |
| The schema | Only a load or a merge may store it. They may add IDs only to permitted tables, and only while the schema has at most 10,000 such IDs |
| The lineage | Only a merge or a revert may write it |
| A lease | It omits the trees of forbidden tables |

**Attempts.** Leaving a fork's dropped IDs out of the merge was rejected without a trial: the copied rows still hold values under them, which a later column with the same ID would show.
IDs that the bug has stored stay, for the same reason. Copying the table's rows to a new table and dropping the old one removes them.

**Cost.** A restricted job whose plan keeps being invalidated by writes of a forbidden table can end in `conflict`. While a job is open, a token without all tables of an import
is refused an unchanged import and the deletion of an absent file.

**Tests.** `row_rights/side_effects.rs`.
