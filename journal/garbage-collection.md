# Garbage collection

## Problem

A busy branch writes about 100,000 checkpoints and 13 million intents in a week. 1,500 forks share its
files, and any process may pause for any time between writing a file and publishing it. The collector
must delete nothing that is or will be needed, and in the end everything else.

## Decisions

**Fence, then delete.** A swap raises the bounds, the committer refuses references below them, and the
sweep takes bounds and roots from one head. Age only chooses how far the bounds move.

**Where the file bound goes.** Raising it to the present sequence is safe, but each collection would
restart every checkpoint and background merge in flight. It goes just past the newest file that is older
than the retention instead. The price is that orphans stay for one retention period.

**Whose clock.** A checkpoint is written after its version is published, so its `Last-Modified` bounds
when all earlier versions were superseded. One second is added for truncation. The log's commit times
were rejected, because they are a host's estimate. An idle branch has no recent checkpoint, and a new one
would take another week to expire. So an old head counts as evidence too, and is read before the
collector's own job touches it.

**Reading few checkpoints.** A checkpoint adds to the previous segment's runs only those that it flushed,
under its own sequence. Files at or above the bound are no candidates, so only the first retained
checkpoint and the pinned ones are read. With 400 retained checkpoints, reading all took 438 gets. With
the shortcut, 11,771 took 38.

**Memory.** Reachable files below the bound are a sorted vector of 8-byte nonces, and intents a bitmap.
A collision can only keep a file. Segments and listings are streamed, and a listing stops at the first
page of recent objects. By calculation, 13 million intents take under 20 MB; the largest history
measured is 11,771 segments, where resident memory grew by 2 MB.

**Pacing.** Each key of a batch delete counts against the store's limit per prefix, which the committer's
puts share. The sweep takes one page a second from each of 16 prefixes.

**Pins between branches.** The first rule was to keep a pin while any root of its holder reaches a file
of the pinned segment. After merges in both directions, two deleted branches then keep each other
forever. Now a pin protects only the runs added up to its position, and only the holder's versions from
the pinning commit on count. Every dependency then points to a later pin, so there is no cycle.

**Merge bases** are kept by the same pins; [merge-base-retention.md](merge-base-retention.md) says which.

**Retention is stored in the branch,** not passed to the collector. A cron job with default flags can
then never shorten it.

## Measurements

In-memory store with 20 ms per request, in simulated time.

| Database | Time | Requests |
|---|--:|---|
| 1,500 forks, 500 of them deleted, all history expired | 38 s | 57,000 gets, 26,000 puts, 41,000 lists; 500 pins released |
| The same a day later, nothing to do | 19 s | 28,000 gets, 42 puts, 6,100 lists |
| 11,771 segments, all retained | 0.9 s | 38 gets, 59 lists |
| The same, all expired | 7.6 s | 94,163 objects deleted, 31 left |

## Many branches on a real socket

With 1,500 forks on the `s3` profile, a verification took 418 s, because it handled one branch at a time. A collection with
nothing to do took 34 s: 32 branches at a time, and each step read the head for itself, about 16 times in all.

- A step now reads the roots once, and again only after it has changed the branch. No rule depends on a later read: a
  collector may pause after any of them. Files are not listed while the file bound is 0.
- 256 branches are in progress. Each first waits until its memtables fit 192 MiB, without holding its state. With 128, a
  development build took 5.9 s to verify and 23.7 s for the first collection; 256 was measured only on a release build.
- Concurrent verifications of one file or fragment share one read and its result. Marking a part as seen, as before, would let a
  second branch skip a damaged file whose finding the first then discards with an outdated pass.
- A table whose definition and runs, and whose nodes' runs, equal those of a valid one is not scanned again.

[history-reads.md](history-reads.md#against-the-targets) has the figures. Two thirds of the requests of a first collection are the
checkpoint of each changed branch: about 40, of which 12 are listings by a committer that keeps its role for 3 s.

| Option | Why not |
|---|---|
| Checkpoint only a branch whose tail could expire | The checkpoint's age is the evidence. A branch with one commit a day would keep its history twice as long |
| Verify only the rows above the inherited runs | Forks of a busy branch inherit different runs, and their common ones are no consistent state. Not built, so a changed table costs its size in each branch |

## Can the tests fail?

Each protection was removed in turn, and the tests in `crates/zograph/tests/database/maintenance` run.

| Removed | Caught by |
|---|---|
| The committer's check of the file and position bounds | The paused restore and the paused fork |
| The check of a new pin against the bounds | The paused pin and the paused fork (*) |
| Jobs holding the bounds back | The paused load |
| Keeping intents that may still be published | Five tests, among them concurrent collectors |
| Keeping the pin of an undecided write | The paused fork (*) |
| Keeping a pin whose files are reached | The grandchild, and random histories |
| Keeping a merge base | The merge base test |
| Ignoring the holder's earlier versions | The two deleted branches |
| The store's clock, replaced by the host's | Both tests with a collector a day ahead |
| The second for truncated timestamps | The truncation test |
| Keeping tombstones above inherited runs | The fork's compaction |
| An export resolving its version again | The paused export (*) |

(*) At first no test failed. The fork test always paused long enough for another check to refuse the
fork, no test paused a pin, and the exported table fitted into one read-ahead.

## What went wrong

- The head lists up to 32 intents from before its checkpoint, for followers. Treating them as roots kept
  expired rows forever on an idle branch. A follower that misses one loads the checkpoint, so they go.
- Deleting segment rows after reading the roots left the hedged duplicate of that request's own intent
  behind. It now comes first.
- An export held one snapshot, and failed if a compaction and a collection passed it.
- Verification first looked up each edge's endpoints. The keys ascend, so all concurrent lookups waited
  for the same block: 48 M rows were unfinished after 303 s, with 88 s of CPU. A merge join checks 9.6 M rows
  in 17 s (dev build); the larger run was not repeated.

## The pins of merged branches

`main` holds a pin on every branch that it has merged, and the collector examined and released a holder's pins one at a time: 5 a second.
It now handles 256 at once across all holders, and lists no pinned file for a holder that reaches no file of another branch. In virtual
time, collecting 100 merged branches takes 2.0 s; with the pins one at a time it takes 13.8 s.

On `s3`, with a development build on three shared cores, releasing `main`'s pins on 1,000 branches took 3 s. The three collections that
remove those branches still took 43 s together, which is 23 branches a second against a goal of 300. They make about 150 requests for each
branch: 69 gets, 42 puts and 41 listings. Each of the steps that expire, release and sweep sends its own requests to a committer of
the dead name, which probably explains the puts and the listings. [finalization.md](finalization.md) replaces them with one swap.
