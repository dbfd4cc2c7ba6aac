# One loop lands every job

## Problem

Index builds, updates, loads, imports and merges each had a loop that caught up with concurrent commits and published. Each had its own limits, scan
of changes, and answer to starvation: doubling a row limit, a last-attempt flag, or reserving whole tables for 2 s after every tenth refusal.
Three tests were expected to fail: a contended merge blocked unrelated writers, a merge with slow checks starved, and so did an update whose reads kept changing.
Every job's commit also watched whole tables, so any commit to them invalidated it, and all their writers waited for its second evaluation.

## What a plan depends on

These options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Whole tables, with a faster evaluation | One cold read under the reservation delays every writer by a store round trip |
| At most 256 ranges a tree, as updates have | The keys of a load or a merge interleave with those of other writers, so the ranges cover everything |
| Reserve only the keys that were seen to change | No guarantee if the writers choose among many of the job's keys |
| The Bloom filters inside the job's fragments | They lack endpoints and owners, and must be loaded before the sequencer can use them |
| **Rules over one Bloom filter in the payload** | The sequencer tests a write without I/O. 24 bits a key, at most 8 MiB |

The job filters its own catch-up with the same rules. A missing rule then fails the existing tests of concurrent commits instead of a rare race:
the first version hashed the keys of runs twice, and 17 of those tests failed. A tree without a rule, and every tree after a schema change, is unfiltered.

The deletion of a row does not name its owner. A merge therefore watches the owner index too, whose entries do. That also replaced its reads of the
old rows, which the committer could not make after a checkpoint.

Building the filter reads the job's runs again, so it is deferred until a watched tree has changed. At first a deferred filter matched every key, and a load
that had seen no commit yet delayed all writers. The committer now refuses such a plan at once.

The shared scan finds rows that a replacement has removed, with the version 0, where an update used to start over. The update stored that 0 as the row's
last change, so `unchanged_since` held for a deleted row. The serial fuzzer found that; the update now stores the upper bound.

## Progress

| Option | Verdict |
|---|---|
| The committer decides units itself | It would need the base and the source of every unit, and does nothing for updates |
| A fixed reservation of 2 s | Starves a job that needs 2.5 s |
| Hold the keys until the job ends | A write must be answered within 25 s |
| **A lease of twice the last attempt plus 2 s, at most 10 s, after three failures** | Built. A job that is slower than that takes none, and fails with `conflict` |

- A lease survives further refusals. Otherwise its waiters would commit just after the job's next snapshot, each time.
- Requests that were admitted before a lease pass it. The job asks twice, and the second reply follows their publication.
- Waiting writes hold credits, so beyond 1,024 units they are throttled. Otherwise they would stop the writes of other keys.
- A slow evaluation that the committer counts as light was repeated whenever a checkpoint overtook it, and never landed at 1,000 commits/s in the tests.
  From its second try on, its reads are checked against the runs instead.

## Measurements

Two servers, the emulator's `s3` profile and the client shared three cores of a machine with a load of 50 to 85. Development builds, three alternating runs of each.
The client sent 1,000 one-row commits a second to the job's table, which had 100,000 rows and fitted the caches. "Waits" are commits that waited for a reservation.

| Job | Before: time, waits | After: time, waits |
|---|--:|--:|
| Merge of 20,000 rows of other units | 4.4 to 4.9 s, 1 to 6 | 3.8 to 4.7 s, 0 |
| Merge of 10 units that get 10 commits/s | 1.2 to 3.2 s, 0 | 0.8 to 1.6 s, 0 to 5 |
| Update that is not row-local, whose reads get 20 commits/s | `conflict` each time | 0.7 to 1.7 s, 0 to 17 |
| Row-local update of the table | 1.7 to 2.0 s, 23 to 25 | 2.1 to 2.3 s, 64 to 73 |
| Index build | 0.8 to 0.9 s, 1 to 7 | 0.6 to 0.9 s, 0 |
| Load of 2 M nodes with an index | 5.2 to 5.5 s, 0 to 3 | 5.3 to 5.8 s, 0 |
| Load of 2 M edges | 5.7 to 6.1 s, 0 | 6.7 to 7.6 s, 0 |

The p99 of the commits was 0.16 to 0.25 s in every run, with either build and without a job. The slowest commit under a lease took 0.88 s.
So the guess that whole-table reservations hurt the p99 was wrong for warm caches, where the second evaluation takes milliseconds. Cold caches were not measured.
`tests/database/rebases.rs` imitates them with an evaluation of 400 ms, which delays no unrelated commit.

Two costs remain. The filter of a large edge load takes about a second, and could instead be filled while the runs are written. A row-local update now
catches up once before its first commit; the likely cause of its further waits is that the committer then reads more cold runs.

## Size, and what is not shared

The files of the five jobs went from 5,191 lines to 5,121, and `rebase/` has 934. The loops, their limits and four scans of changes are gone, but the conflict keys are new code.

The plan was that the loop would also own schema translation, constraints, index entries and counts. It does not. The policies correct their plans in
three representations: a load writes patch runs, an update writes through a `Graph`, and a merge keeps changes in its payload. The next step is to move loads
and merges to the representation of updates, where `Graph` maintains indexes and constraints.

## Waiting writes by size class

The first limit on the writes that wait for a lease counted large ones against the queue of small ones. A few file imports filled it, and
`test_large_import_does_not_stop_indexers` got 36 refusals. Each class now has its own limit. On a server with few threads, waiting large writes can fill their queue.
