# Caveats of the manual of `d45d1a47`

A model reviewer listed the caveats that could hide a loss, a wrong result or a leak under default settings. This is what became of each.

## Bugs

Whatever remains of one is in the README's known issues.

| Caveat | Record |
|---|---|
| A moved endpoint | [Fixed](bug-busy-committer-on-copy.md) for acknowledged commits |
| A lost `key-counter` | [Fixed](bug-lost-key-counter-repeats-keys.md) unless its mirror is lost too |
| Keys of 0.2.0 in JavaScript | [Refused](bug-javascript-rounds-old-keys.md) if the client is recognized |
| A store that rarely ignores a condition | [No finite check finds it](bug-probe-passes-non-atomic-store.md) |
| Network file systems | [Refused](bug-unknown-network-file-system.md) where the kernel reports them |
| A restore beside running servers | [Swaps in flight](bug-swap-outlasts-restore.md), [cursors](bug-version-reused-after-restore.md) |
| `gc` after the restore of one head | [Fixed](bug-collection-destroys-fork-after-restore.md) |
| A backup without `--rescan` | [Fixed](bug-backup-accepts-lost-file.md) |
| A paused backup | [Narrowed](copy-namespace.md) |
| A backup of a source that has lost a tag | [Refused](bug-backup-restored-source.md) |
| A pipe that ends early; totals and escapes | [They have the bytes of a valid file](bug-ambiguous-csv-inputs.md) |
| Quotes in an unquoted CSV file | [Refused](bug-unquoted-csv-loses-rows.md) |
| Projects with one directory name | [Refused](bug-import-overwrites-project-with-same-name.md) once the root is recorded |
| The partial output of an indexer | [Narrowed](bug-truncated-index-prunes-repository.md) |
| A late import of a deleted file | Fixed for [`--prune`](bug-prune-erases-generation.md) and [statements](bug-delete-statement-beside-import.md) |
| A table that 0.1.0 created again | [Narrowed](bug-table-recreated-in-format-1.md) |
| A cancelled job of an earlier release | [Fixed](bug-cancelled-job-of-earlier-release.md) |
| A NaN that passes through a DataFrame | [Fixed](bug-data-frame-loses-nan.md) |
| A late token change without a write ID | [It has the bytes of a new one](bug-late-copy-of-token-change.md) |
| The jobs of a revoked token | [Fixed](bug-job-of-revoked-token-commits.md) |
| The write IDs of a restricted token | [Open](bug-row-rights-take-write-ids.md) |

## Behaviour that is kept

| Caveat | Why |
|---|---|
| A large import skips files | Only those that a later commit has imported or deleted, which is a serial order. The receipt and a note list them |
| Documentation is cut at 256 KiB | Refusing it would make a whole repository unimportable for one comment that its user cannot change |
| A resend without a write ID commits twice | It has the bytes of an intended second write. Both clients generate an ID, and keep it across their own resends |
| `force` defaults to true in HTTP, Rust and Python | Released programs delete unmerged branches that way. The commits stay readable for the retention, and the interfaces for people and agents default to false |
| A restore undoes the commits before it | That is its purpose. It is a new commit, so they stay in the history |
| A NaN in a NumPy column is null | pandas has no other mark for a missing value there |
| Rows of another type do not match | openCypher defines that for a property with several types. A property with one type gets an error |
| A lower retention shortens the life of versions | Otherwise a setting made by mistake could never be undone. No setting shortens a pin |
| A loopback server without tokens is open to its proxy | Nothing in a request tells a proxy from a local client. On any other address it refuses every request |
| Traffic is in clear text without TLS | A stateless server has no certificate that clients could trust |
| A backup has tokens that were revoked later | It is the state of one moment, and cannot depend on a source that may be lost |
| An administrator's token can create tokens that outlive it | A rotation needs that. The audit log names the creator |
| A conflict depends on a hidden merge base | Any other outcome would lose a change. The value itself is not returned |
| The slow log has literals | It is of no use without the statement. Parameters, mutations and error messages are left out |
| Expired result rows stay stored until a compaction | So do deleted rows, since files are immutable. No call returns either |
