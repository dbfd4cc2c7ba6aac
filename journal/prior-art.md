# Prior art: commit protocols on object stores

The problem: 400 processes commit to one branch 100 times a second, and the only shared state is an
object store. A conditional put takes about 50 ms, so one key advances at most about 20 times a
second. We read how six systems publish a commit, survive a lost reply, compact under writers and
delete files. The sources were read, in the long specifications only the relevant sections. No
system was run for this entry.

| System | Commit point | We took | We left |
|---|---|---|---|
| Iceberg | Swap of a metadata pointer | One pointer over immutable files; "unknown" as an outcome | One swap per commit; deletion by age |
| Delta | Next numbered log file, or a catalog's ratification | Log plus checkpoints; the idempotency record inside the commit | The catalog; one counter per application |
| Lance | Create-if-absent of the next manifest | A record of each transaction, for validation | Row addresses; conflicts per fragment |
| Hudi | A timeline entry reaches `completed` | Register work first; any process cleans up | A timeout as proof of death |
| SlateDB | Create-if-absent of the next numbered file | One batching writer, epochs, fence before delete, simulation | Numbered commit files; clocks in file names |
| Icechunk | Swap of one repository object | Branches over shared files; lost-reply tests | One object for all branches; read-back of the latest value |

## Iceberg

A writer builds new metadata and swaps the table's pointer to it. The loser of a race validates
against the winner and tries again; a file rewrite stays valid while all its inputs are still in the
table. Deletes name rows either by position or by column values. A file inherits its sequence number
from the commit that publishes it, so a retry does not rewrite the file's manifest [1].

After an ambiguous failure, Iceberg searches the current and earlier pointers for its own. If it
finds none, the answer is "unknown", not "failed" [2]. Unreferenced files are removed after three
days by default, and the manual warns that a period shorter than a write can corrupt the table [3].

We took the single pointer, the validity rule for compaction, deletes by key, and version
inheritance: the rows of a bulk load get their version at publication. We also took the three-valued
outcome (`SwapOutcome`). We left one swap per commit, because rebasing does not raise the rate of a
key. We left deletion by age, because a paused process can outlast any period.

## Delta Lake

Version N of a table is the log file named N. Checkpoints spare readers the replay of the whole log.
With a managing catalog, a writer first uploads a staged commit under a unique name. That file means
nothing until the catalog ratifies it. A `txn` action stores an application's ID and progress counter
in the same commit as its data, which makes a retried write idempotent [4].

Our intent is a staged commit and our head swap is its ratification, so no catalog is needed. Our
write IDs are also stored by the commit that they guard. A counter per application suits one
ordered stream; independent clients need one record per write, so we keep an index of all IDs.

## Lance

A commit creates the next manifest only if it is absent. Each attempt also stores a description of
its transaction. A loser reads the winners' descriptions and then rebases, redoes its work or fails,
according to the pair of operations. Deletes are masks over row positions, and compaction changes
row addresses. So a compaction must be redone if an update or a delete touched one of its fragments
meanwhile [5].

We took validation against what the intervening commits did. We left row addresses: under constant
updates a long compaction would never finish. Our rows are replaced by key, so compaction commutes
with writes, and conflicts are judged per key.

## Hudi

A write moves through `requested`, `inflight` and `completed`, and readers ignore it until the last
state. Its writer refreshes a heartbeat file. When the heartbeat is old (the manual's example is ten
minutes), another writer deletes the write's files and timeline entries [6].

The decision to roll back is separate from the commit, and two fixed bugs came from heartbeat
handling. A successful writer deletes its heartbeat, so a commit that had just completed could look
expired and be scheduled for rollback [7]. One rollback deleted the heartbeats of all running
writers, which were then rolled back too [8].

We took the registration of long work before it starts, with heartbeats and cleanup by any process.
But an abort is a swap on the same head as the publication, so only one of them can succeed. A
timeout decides when to try, never the outcome.

## SlateDB

One writer buffers many puts in memory and flushes them as one object at intervals. Writer epochs
stop a replaced writer [9]. That is how a log-structured merge tree passes the rate limit of one key.

Two of its design documents describe garbage collection races. A stalled writer can create manifest
N+1 after the collector has deleted the real one, and believe that it committed. The remedy is a
durable bound that the collector raises first and that every metadata write then reads [10]. The
collector also compared timestamps in file names, and could delete a file that was uploaded but not
yet published, with or without clock skew [11]. Its lints forbid ambient random generators so that
simulation is deterministic [12].

We took the batching writer and its epochs, but as a role that any server can take with one swap.
We took "raise the bound, then delete", and the lints. Our head is replaced and never deleted, so
its name cannot be reused and a commit needs no second read. Our file names carry a swap sequence
instead of a time.

## Icechunk

Branches and tags point to snapshots. The design for version 2 puts all of them, and about 256 bytes
per snapshot, in one conditionally updated object. That makes history queries and expiry simple,
but every commit on any branch rewrites that object [13].

Client libraries resend a conditional put whose reply was lost, and the copy then fails against the
original. Icechunk tags each put with a UUID and reads the object back after a suspicious failure.
If another writer has already replaced the object, it reports a lost race, although its own put was
applied. Its tests cut replies with a proxy [14].

We took branches that share immutable files, and tests that cut replies. We keep one bounded head
per branch, so 1,500 branches do not share one key's rate. We turn library retries off
([store-backends.md](store-backends.md)). On a busy head, a replaced object is the usual case, so an
unknown outcome is resolved from the history, not from the latest value.

## What we did not find

None of these sources describes a final "not committed" answer for a client's write ID. A read
cannot give one, since the request may still be queued somewhere. Our status call therefore commits
a fence for the ID.

## Sources

1. apache/iceberg, `format/spec.md` at 00305fa5: overview, sequence numbers, row-level deletes.
2. apache/iceberg, `core/src/main/java/org/apache/iceberg/BaseMetastoreOperations.java` at 2fa945c3.
3. apache/iceberg, `docs/docs/maintenance.md` at 0696ebb3.
4. delta-io/delta, `PROTOCOL.md`: log entries and checkpoints at 00a891a8; transaction identifiers
   in an excerpt of an earlier revision.
5. lancedb/lance, `docs/src/format/table/transaction.md` at 0d2569ab, up to the update operation.
6. apache/hudi, `website/docs/rollbacks.md` at 371fbc6f.
7. <https://github.com/apache/hudi/pull/7826>, title and a review excerpt.
8. <https://github.com/apache/hudi/pull/3956>, description.
9. slatedb/slatedb, `rfcs/0001-manifest.md` at 5d0eb7d2, up to the file structure.
10. slatedb/slatedb, `rfcs/0026-garbage-collector-boundary.md` at 2e37f6e8 (a draft).
11. slatedb/slatedb, `rfcs/0029-gc-safe-sst-ulid-timestamps.md` at 8ff6d03b (a draft).
12. <https://docs.rs/crate/slatedb/0.13.0/source/clippy.toml>, an excerpt.
13. earth-mover/icechunk, `design-docs/011-ref-and-ancestry-entry-point.md` at 1cff3fc3.
14. earth-mover/icechunk, `design-docs/017-conditional-put-lost-response.md` at 0fc66470.
