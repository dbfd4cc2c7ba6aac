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
with that write ID. Now a refusal empties the row: the client has seen the `conflict`, and its next request is a new import.

A job of 0.2.0 has no such row. The first version ignored that as too rare, and a model tester lost an import by resending across an upgrade, as the
manual advises. An earlier `job/` row with the same write ID is now a `conflict`, unless a refusal lies between them. That is why a refusal does not delete the row.

## Three imports

An import that skips a file counts as earlier than the commit that caused the skip. A model tester found a cycle: large import A starts, a small one commits,
large import B starts, A commits, B commits. A preceded the small import, which preceded B, and B skipped A's files as if it preceded A. With `--prune`, no file was left.
The record of an import that skipped files now has its start. An overlapping import that started later fails with `conflict`. The earliest commit that
caused a skip would refuse less, but is not enough if that commit is itself such an import.

## The exact rules

| Index | Runs as | If another commit changes one of its files meanwhile |
|---|---|---|
| Up to 64 files and 2 MiB. With `--prune`, also at most 1,000 files in the repository and 64 to delete | An ordinary commit, or a job if it exceeds the limits of one | The two are serialized: the later one wins |
| Any other | A job | See below |

Each file is held in memory, at about 3 KB for each distinct symbol and 0.5 to 1.1 KB for each occurrence of a global symbol. One that needs more than the
memory for decoding, by default 700,000 to 1,500,000 occurrences, or a sixth as many distinct symbols, is `limit_exceeded`. On a server, an
index with a zstd window above 8 MiB is always a job.

A large import examines every commit since the start of its job, which follows the upload. It compares values, so a restore or a merge that leaves its files as they were does not affect it.
A request that is resent with the same write ID after a fault, such as `unavailable`, examines every commit since its first job.
It fails with `conflict` if those versions have expired. After a `conflict`, the next request with that write ID is a new import.

| The other commit | The large import |
|---|---|
| Imports the file, even with unchanged content; prunes it; or deletes it with a mutation or a statement | Skips the file, as if that commit had come after it. This includes a file that `--prune` would delete, even a new one. It keeps the rows that the file owns in your tables, except edges to pruned nodes |
| Imports the file with a `less_than` guard, or writes its deletion marker, with a lower generation than `--file-values` has | Starts again from the new version |
| Sets a column that you have added to `File`, other than one in `--file-values` | Keeps the value beside its own rows; fails with `conflict` if it prunes the file |
| Creates or changes a `Symbol` | Keeps that row |
| Changes the file or its edges in any other way, as a statement, a load, a merge, a revert or a restore can; or deletes a `Symbol` that it needs | Fails with `conflict` |
| Imports an index of the same repository whose paths have over 4 MiB in total | Fails with `conflict` |
| Is a large import of the same files that started earlier, and has itself skipped a file | Fails with `conflict` |
| Changes a file that a precondition of the import names | Starts again from the new version, if the precondition still holds. It never skips that file |

A `delete` mutation also counts for a file that the import has yet to create. A statement deletes only the rows that it matches, so the
import still creates such a file.

The receipt has the number of skipped files in `kept_file_count`, and up to 256 KiB of their paths in `kept_files`. The command
prints both. An import that starts again still skips the other files. One that would have to start a seventh time fails with `conflict`. Schema changes have the
same effects as on any load.
