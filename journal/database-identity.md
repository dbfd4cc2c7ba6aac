# Database identity

## Problem

Format 1 had nothing that told one database from another. Three reproductions showed it:

- A running server ignored a missing or older head. After the database was re-created it applied the new log to its old
  rows, and a checkpoint stored the mix.
- A lost `heads/main` became an empty branch, and `gc` then deleted the files of a fork.
- Peers compared the bucket and prefix, or the directory's inode number. A copy on another endpoint or file system can
  have the same, and its heads name the original's live committer, so its writes committed in the original.

## Telling histories apart

| Option | Result |
|---|---|
| A random ID in every head | Finds a re-created database. Kept, but a restored copy has the same ID |
| A floor on the sequence | Finds a restore only until another server has advanced the head past the floor |
| Compare the head's intent index with the last intent seen | Exact, but only back to the last checkpoint, and it would tie identity to a structure that staged commits will change |
| A hash chain over heads | A reader that has skipped heads cannot verify it |
| **The last 32 epochs in the head** | One process writes all heads of an epoch and never swaps on an older ETag, so an epoch's nonce identifies a history. About 12 bytes an epoch, and no request |

Beyond 32 epochs the head cannot tell. Stopping would be a false alarm for every reader that was idle for two minutes on
a branch with sparse writes, so the process drops its cached states of the branch, and looks in the log.

The record of the newest head (`HeadGuard`) outlives the eviction of a branch, because the history and response caches do.
Block and disk caches need nothing: their keys have a file's random nonce, and blocks have checksums.

A read of a cached version makes no request, so it could serve a deleted database forever. A blocking check would add a
round trip to most such reads of a quiet server, and fail them during an outage. The check first ran in the background,
at most every 10 s, which gave wrong answers: see `bug-cached-history-after-restore.md`.

## Lost heads

| Option | Result |
|---|---|
| List `intents/OWNER/` when a head is missing | No new object. But `OWNER` is a hash, so a listing of branches, `verify` and `gc` could not find or name the loss. An intent that a committer writes just after a deletion would also block a new database |
| One registry object with every name | A second key with the swap limit, and a size that grows with the branches |
| **An immutable marker for each name** | One put when a name is first used, and one get when a head is missing |

The marker is written after the head. The other order turns a crash between the two into a false loss. Waiting for it
before starting the committer, and checking the missing head twice, raised the median fork on the `s3` profile from 262 to
394 ms (40 forks each, alternating, on a busy machine, an optimized debug build against the released one). With the put
beside the first intent, and one check, it is 282 against 278 ms.

There is no
separate object for the database: the head of `main` has the ID, and every process reads it at start anyway.

## Copies

Nothing stored can tell a store from its copy, so something must be written after the copy was made. The *caller* writes
it and the committer reads it. The other direction fails for a copy that a replication keeps up to date. The object is
written once per process, during start-up, and costs the committer one get per connection, none per commit. One direction
was not enough: see `bug-peer-on-copied-store.md`.

## What is still possible

The first version of the test of a restore under a running committer failed: a hedged copy of the last swap was still in
flight, and landed on the restored head, whose ETag it named. No protocol on conditional puts can prevent that, so the
manual says to stop servers before a restore. A committer also writes one intent before its swap can tell it anything;
no head ever names that intent. `bug-swap-outlasts-restore.md` has what the committer can repair.
