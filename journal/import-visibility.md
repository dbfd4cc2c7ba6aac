# How a large import sees other imports

## Problem

A large import skips the files that other commits import while it runs. It inferred those from the last writer of each changed row.
Tests on real processes found four faults of that inference:

| Case | Result |
|---|---|
| The other import has a changed and an unchanged file. It writes no row of the second | One file was skipped and one overwritten, which no serial order gives |
| A statement annotates the `File` row after the other import | `conflict` |
| A statement annotates an old deletion marker | The file was taken for newly deleted, and skipped |
| A resent import meets a merge, a conflict or an expired version since its first job | It silently examined only its own job's commits, and erased an acknowledged import |

## Options

| Option | Verdict |
|---|---|
| Always write the `File` row | Fails `unchanged_since` guards for an unchanged file, and a later annotation still hides the import |
| A system row for each imported file | One scan finds them, but a large import on a short-lived branch leaves its rows for ever |
| List the files in the stored result | Needs a random lookup of a write ID for each concurrent commit, and results expire |
| Hashes of the files in the log entry | The committer has only hashes of the import's own files too, and needs keys to correct the rows |
| **Keys of the files in the log entry** | Chosen. One sequential scan of the log gives the files and the kind of every writer |

The options were compared by reasoning; only the last was built.

The log never expires, so a large import lists its files only if another write job is open or restartable, and only up to 4 MiB.
An import that meets an entry of its repository without the list fails with `conflict`.

An import that changes nothing writes no row, so it could be sequenced between the evaluation of a large import and its commit.
Every import therefore writes the setting `import/REPOSITORY`, which the large one reads.

## Resends

The row `first-job/DIGEST` keeps the base version of the first job of a write ID. The collector does not delete it, so an import knows of
its first job even after that job's status is gone. The earlier design fell back because a conflict would have failed every later request
with that write ID. A refusal then emptied the row, until a [lost reply](bug-lost-reply-hides-import-conflict.md) showed that the client may not have seen it.

A job of 0.2.0 has no such row. The first version ignored that as too rare, and a model tester lost an import by resending across an upgrade, as the
manual advises. An earlier `job/` row with the same write ID is now a `conflict`.

## Three imports

An import that skips a file counts as earlier than the commit that caused the skip. A model tester found a cycle: large import A starts, a small one commits,
large import B starts, A commits, B commits. A preceded the small import, which preceded B, and B skipped A's files as if it preceded A. With `--prune`, no file was left.
The record of an import that skipped files now has its start. An overlapping import that started later fails with `conflict`. The earliest commit that
caused a skip would refuse less, but is not enough if that commit is itself such an import.
