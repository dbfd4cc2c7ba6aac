# Simulation

## Problem

The failures that matter need several faults at particular moments: a swap that lands after its
timeout, during a takeover, while a copy of the request is still in a proxy. Real processes reach
few such schedules per hour, and cannot repeat one.

## The scheduler

| Option | Outcome |
|---|---|
| `turmoil` or `madsim` | Not built. They simulate sockets, and the store and the transport are already traits. `madsim` replaces tokio in every dependency |
| Tasks on a paused current-thread tokio runtime | Rejected on reading its source. It cannot pause or kill a group of tasks, it has one fixed order, and `watch` wakes receivers in a random one |
| Our own task list, with tokio only for timers | Chosen: about 200 lines. The seed picks the next runnable task, and a pause or a crash is a flag on the process |

Sorting the woken tasks was meant to hide the order of `watch`. It did until collection was added:
a collector awaits several head reads inside one task, where the order of wakeups decides which
continues first. The determinism test failed, and 32 of 301 seeds gave different traces on a second
run. Tokio's generator can be seeded only under `tokio_unstable`, which would apply to the whole
build. The commit crate now waits on a 50-line `Observable` where one task may hold several waiters,
and 301 of 301 traces are equal.

## The oracle

A general linearizability search is not needed, because the log gives the order of the commits. The
checker replays the clients' own payloads in that order on plain maps. Two details make it exact:

- Each write's message is the index of its call. The message is not part of the payload's digest, so
  the log tells which of several calls with one write ID committed. That decides "a refused call
  never commits" and the `replayed` flag.
- The simulated store knows the head's version at the start and the end of each call. A read or a
  refusal must be justified by a version in that window, which is stricter than comparing it with
  acknowledged writes.

Each run enables a random subset of the faults and operations. Queues of 1 to 8 requests,
checkpoints after 4 intents, blocks of 4 rows and a retention of 0 make the rare paths common. The
ledger's generations were a constant 6 MiB, which no run filled; their size now follows the queue's.

### Queries, schemas and merges

The model has no index entries and no plans: it answers each query by a scan of its maps, and
`EXPLAIN` must show an index exactly if the model's schema has one. Each write query returns part
of what it read, and that result is checked for replays too.

The model merges whole tables, where the product follows changes. It copies three decisions from
the product, and so cannot find them wrong: how a column is identified, the order in which three or
more bases are merged, and the depth of that recursion.

One documented result depends on timing: a conflict that a merge saw while it planned may be undone
before it commits. Leaving such merges out of the workload was rejected. The replay instead tries
each allowed result, and one combination must explain every call. The model once allowed a second
such result, [after an expired base](#an-expired-base-of-several-merge-bases), and so hid a fault.

Random merges of earlier versions gave 13 criss-cross merges in 200 seeds. An action that merges two
branches into each other raised that to 35.

## Faults found

None committed a write twice. One, in its own section below, let a merge overwrite committed changes.

| Fault | How often | Fix |
|---|---|---|
| A load that resent its own write after a lost reply reported `replayed` | 1 of 3,000 seeds | A job's writes share one request nonce |
| A job paused past its timeout lost its files to a collector, and failed with `damaged` | A scripted scenario; 1 of several thousand seeds | A job that meets a missing file reports its abort, if it was aborted |
| After a pause, a server's median put latency was 5 s, and it waited 17 s before it looked for its reply | 1 of several thousand | The medians that timers derive from are limited to 500 ms |
| A fork that crashed between its first file and its head left a file that no collector could find | 1 of 2,000 | The head comes first |
| A collection kept the intents that the head lists from before its checkpoint | 108 of 1,500 | They are no roots |
| One throttled step failed a whole collection | 5 of 1,500 | Such steps wait for the queue |
| A takeover missed a durable intent whenever one get was slow | A scripted scenario | Its probes are hedged |
| The limit of 500 ms still let a takeover wait 6.5 s, long after a stall: a waiting process makes no puts that would replace its samples | A scripted scenario | The median counts as at most 4 times the fastest head read of this wait. With the latest read instead, one write took 3.07 s |
| On a store that takes one swap a second, records that only waited for the swap filled a small queue, and senders on the store route never found a free slot | 9 of 4,000 | While swaps are throttled, durable records do not count. A queue of 1 went from 18 commits in 20 s to 39 when the count followed each throttled response, so it now follows each durable intent |
| A merge that met a collected file after a stale plan failed with `damaged` | 1 of 4,000 | Any attempt is repeated |
| A committer that was paused and replaced while it loaded refused writes with `damaged`, since its checkpoint was collected | 1 of 16,000 | It reads the head first |
| A merge that caught up after a concurrent merge refused with conflicts from the earlier base | 1 of 16,000 | Catching up checks the base |
| A merge that rewrote a table, for a new index, missed the conflict with a concurrent insert of a row that both sides had deleted | 1 of 10,000 | A rewrite lists the source's deletions too |
| A merge base that one side has only through a third branch is collected, and the merge is `version_expired` | 1 of 4,000 | The collector reads the lineage of every branch; see [merge-base-retention.md](merge-base-retention.md). At first only the manual and the check were narrowed |

## Checks that were wrong

| Check | Why | Replacement |
|---|---|---|
| No job waits forever | A process with a wall clock a day ahead, and no sample of the store's clock, gave a job a deadline a day away. `Store::open` always takes a sample | Processes take the sample. 30% of runs skip it, with clocks wrong by 30 s, since safety must not depend on it |
| The last collection and status calls succeed at once | The committer's own merges can fill a queue of 1 | They are sent again after `throttled`, and after no other error |
| A merge is `version_expired` only if its source version can be | The base of a deleted branch is not kept, even if a pin keeps the merged version | Allowed only if the base is past its retention, and its branch was deleted or it is not the latest source of either side. That hid a broken promise, and the original check is back |
| An index build is a `conflict` only if the model refuses it | A status call with `cancel` aborts its job, as documented: 1 of 30,000 seeds | Allowed for a job, if such a call was made or a commit landed meanwhile. That was too loose; see [aborted index jobs](#aborted-index-jobs) |
| The bases of several merge bases expire level by level | With three bases, one of their own can expire while another is kept: 1 of 40,000 seeds | Each expires by itself. The result that this allowed was itself a fault; see below |
| A deleted intent is not committed | After swaps were hedged earlier, a put that was in flight at the crash restored the intent | The deletion waits for such puts. The assertion is the same |

Two earlier changes to checks were themselves wrong, and are undone. Queues below 8 had been taken
off the store with one swap a second, and the takeover out of the scenario with a past stall. Each
hid one of the faults above.

## An expired base of several merge bases

Seed 1057329, 1 of 100,005, read rows that the model did not have. A merge with `on_conflict=source`
had two bases, and a collector had expired their own base. Every row in which the two differed then
counted as a conflict, so the source's old values replaced changes that only the target had made.
The merge succeeded, and its result depended on when the collector ran.

The manual stated this behaviour and the model allowed it, which was the mistake: seed 401628 had
shown it, and the answer was to allow more. The new seed probably failed only because the replay
tries at most 256 combinations, latest commits first; that was not confirmed. With a model that
allows only the result of the whole history, the unfixed product fails 3 of 2,000 seeds (1,057,000
to 1,058,999, a range that includes the first), and the fixed one none.

The same guess was made in three more cases: whether the other side changed a dropped table or
column; the schema of the base, taken as the union, which loses a re-created index even with
`on_conflict=fail`; and a base past the recursion limit.

| Option | Outcome |
|---|---|
| Keep the bases of bases | [Built later](merge-base-retention.md). The recursion limit remains, and so do the bases that 0.1.0 has collected |
| Refuse every merge that lacks such a base | Rejected. Two branches could never merge again, although most rows do not need that base |
| Refuse only where it could matter | Chosen. Such a row is a conflict that `on_conflict` does not resolve, until it is equal on both sides. The two schema cases are `version_expired` |

The refusal is wider than necessary in two ways: it covers a whole row rather than the properties in
which the bases differ, and any difference between their schemas.

Five scenarios in `expired_bases.rs` fail without the fix. Three of them at first saw no refusal with
it: the snapshot of a pinned base can be rewound to an expired version in its log segment, and the
merge then has its true base. They now drop an index in between.

## Aborted index jobs

The check accepted a `conflict` from an index job after any commit on the branch, and did not
require that a committed write ID is answered from the write-ID index. It now requires that the
write ID had not committed before the call, and one of these:

- A status call with `cancel` for that write ID and branch.
- A commit during the call after which the model's table is gone or has other columns.

The manual also allows a `conflict` after 32 rounds that each change over 5,000 rows. The check does
not, since only 5% of the workload's commits change that many.

Seeds 0 to 3,999 pass, but only 3 indexes in them were built by a job, so that is weak evidence. A
scripted scenario found a fault that the old check would have accepted. One row write and then a compaction with
`drop_tombstones` aborted the job. The compaction raises the table's purged version above the job's, so the job
cannot list the deleted rows. It now discards its runs and scans the table again. A restore or a replacing load
raises the same version and gets the same treatment, so the check no longer excuses those either. One compaction
costs at most one more scan, since it purges nothing that was written after it began.

Every other user of the purged version was read for the same fault, and none had it. A load compares the two
snapshots, a merge plans again, a diff compares layers, and a row's history steps back commit by commit. Schema
changes run inside the committer. `purges.rs` now has scenarios for a load and a merge job, and each fails if its
check of the purged version is removed.

## Can the checks of queries, schemas and merges fail?

One uncommitted build had a switch for each edit, as in [rule-removal.md](rule-removal.md).

| Edit | Seeds of 200 that fail | Otherwise caught by |
|---|--:|---|
| Scanned ranges are not validated | 9 | |
| Only those of indexes are not | 1 | |
| A commit does not depend on the schema | 2 | |
| A plan is reused after an index is created or dropped | 100 | |
| A replayed query returns no rows | 83 | |
| An added column takes the ID of a dropped one | 2 | |
| A dropped table keeps its rows | 8 | |
| A dropped index keeps its entries | 6 | |
| An index job omits the last changes | 0 | A scripted scenario |
| A load does not repair the index after a concurrent commit | 0 | A scripted scenario; 4 of 1,000 seeds |
| A merge uses only the first of several bases | 6 | |
| A conflict between bases is ignored | 3 | |
| A merge does not build a new index | 8 | |
| A merge ignores a concurrent schema change | 8 | |
| A merge drops a column whose values changed | 0 | A scripted scenario; 1 of 1,000 seeds |
| The same, if they changed during the merge | 0 | A scripted scenario |
| A merge does not rewrite a column that it brings back | 0 | A scripted scenario |
| A forwarded read is answered from the last known head | 2 | A scripted scenario too |
| A forwarded read of a version gets the latest | 17 | |

Four of these edits passed every test until their scenarios were written. The first scenario for
the small queue also passed without its fix, and now counts the commits.

## The long run

Seeds 0 to 99,999 took 14 minutes on 16 threads of a busy 32-core machine, in the development
profile: 95 ms of CPU each. That is more than the few tens of milliseconds that were the aim. A run
without loads, compaction, collection and the final verification took 70 ms.

| Event | Count |
|---|--:|
| Calls | 14,823,437 |
| Commits | 3,052,417 |
| Crashes, pauses, partitions, outages and clock jumps | 3,576,816 |
| Faults of single store requests | 55,498,957 |
| Takeovers | 366,935 |
| Intents finished, and undone, by a takeover | 342,572 and 41,292 |
| Duplicate attempts, and attempts older than the ledger | 426,319 and 450,962 |
| Jobs aborted for missing heartbeats | 61,468 |
| Compactions, and collections | 65,642 and 103,895 |
| Exclusive evaluations | 528 |
| Reads repeated after a missing file | 502 |

Nine seeds failed. Five were the wrong check on merge bases above. Four were one more throttled
step, the collector's fence of an abandoned fork or its abort of a dead job; both now wait. All nine
pass after those two changes, and so did seeds 100,000 to 109,999 on the code that followed.

On commit `2c5c172`, which has the fix for expired merge bases and its stricter model, seeds 1,000,000 to
1,099,999 all passed, in 4 minutes on 64 cores. The check of index jobs was tightened after that run.

On commit `db231e1`, with the kept merge bases and the wider forwarding, one of the seeds 2,000,000 to 2,099,999 failed: 2,003,621
found a [merge that dropped a column](merge.md) without a conflict. On commit `7554480`, which has that fix, all of them passed.

With queries, schema changes, three-branch merges and forwarded reads, seeds 200,000 to 219,999 all
passed, after the fixes above, at 100 ms of CPU each. Their checked calls included:

| Event | Count |
|---|--:|
| Read queries, and those through an index | 195,924 and 16,956 |
| Write queries | 104,812 |
| Columns added, dropped or renamed | 11,763 |
| Indexes created, and those by a job | 14,385 and 23 |
| Merges with several bases, and with three or more | 7,931 and 118 |
| Merges that changed the schema | 3,991 |
| Forwarded reads answered by the committer, and run locally after a failure | 44,228 and 6,000 |
| Resignations of a committer that had lost its peers | 201 |
