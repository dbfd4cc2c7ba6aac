# Large updates: a SET or DELETE as one job

## Problem

A write query holds all its input rows and all its writes in the committer's memory, so it ends at 200,000 rows, 128 MiB or 5 s.
A backfill had to be cut into batches by hand, and readers saw it half done.

## Options

Only the last row of each group was built. The others were rejected on the argument given, not on measurements.

| Question | Option | Why not |
|---|---|---|
| Where it runs | Raise the committer's limits | Memory grows with the rows, and a lost validation reserves the table for the whole run |
| | Commit batches to a hidden branch, and merge it | A merge is three-way per property, not serializable: rows inserted meanwhile would be missed silently |
| | Rewrite the statement as a load | Needs a second implementation of `SET` and of cascades |
| | **The query engine on a job's snapshot, through `Graph`** | Indexes, edge directions, owners and constraints stay written once. `Spill` turns a full transaction into runs |
| Input rows | Spill them to the store between clauses | Needs an encoding for every value, paths included |
| | **Read them again for each clause** | The reads before the first write see only the base snapshot, so they repeat exactly, unless they call `rand()`, which is refused |
| Validation | Send the exact read set | It is as large as the input |
| | Whole trees | A backfill of one key range would conflict with all others |
| | **At most 256 ranges a tree** | It can report a conflict with a key between two reads, never miss one |
| A busy table | Only retry | A scan of a table with 100 commits a second never validates |
| | Catch up in rounds, as an index build does | The runs then hold rows that were only restored, so exact counts need a set of those keys |
| | **Catch up once, in the publishing commit** | Up to 100,000 changed rows. It is a heavy evaluation, so only writers of that table can wait for it |

The catch-up needs no way to give the planner a list of keys. It runs the unchanged statement in a scratch transaction whose
table holds only the changed rows, and copies the results. That is right only if no row's outcome depends on another row of the table,
which `plan/job.rs` decides.

## What went wrong

- A `SET` checked the endpoints and the owner of every row that it rewrote. Those reads made a backfill of an edge table or an owned
  table conflict with any write to the node table. They are needless, because deleting the node changes the row too, so
  `overwrite_row` omits them, in ordinary commits as well.
- A constraint can be broken by one slice and restored by a later one, as in `DELETE n, e`. A failed check is therefore kept and repeated at the
  end. A passed one is final, since such a statement creates nothing.
- The first test resent the request while the answer was `write_in_progress`, and never ended: each resend after a conflict starts a new job.
  The Python client had the same loop for index builds. It now polls the job and raises its error.

## Speed

`clients/python/benchmarks/measure_results.py`: 1 M rows, 4 threads, a directory store in memory, no LTO, a machine at a load of 80 to 100.
The builds ran one after the other, not alternately, and the middle one also has other changes to the commit path.

| Statement | Before jobs | First version | Without the repeated lookups |
|---|--:|--:|--:|
| `DELETE` in 100 commits | 12.5 to 13.6 s | 9.5 to 10.8 s | 3.4 to 3.7 s |
| `DELETE` as a job, after the first try | Refused | 5.7 to 6.8 s | 2.0 to 2.3 s |
| The same with `as_job` | | 5.4 to 6.0 s | 1.8 to 2.1 s |
| `SET` as a job | Refused | 3.9 to 5.4 s | 3.7 to 4.5 s |
| `DETACH DELETE` of 300,000 nodes with two edges and an index, one run | | 25 s | 14 s |

The profile of the first version was point lookups and insertions into the row cache: a deletion asked whether the row that its scan had
just returned existed, and the counts asked again. A detached node's edges were probed by the prefetch, before the listing, and by the
constraint check. These changes were measured only together.

`DETACH DELETE` remains slow: each node opens a scan of each edge tree, over all the job's runs. Merging the sorted node keys with one scan of each
tree would remove that, and is not built.

One run beside a client that commits every 10 ms (3.3 ms median, 8 ms slowest alone), during a `SET` of 1 M rows:

| The commits write | Median | Slowest |
|---|--:|--:|
| Another table | 3.2 ms | 8 ms |
| The same table | 3.0 ms | 273 ms |
| The same table, with `as_job` | 3.1 ms | 11 ms |

The 273 ms are about the length of the first try in the committer. A lower row limit for that try would shorten it, but would turn statements that now never
conflict into jobs that can.

## The size of a catch-up

The catch-up was first bounded only by its 100,000 rows. On a server with `--memory-mib 512`, five jobs on the same 100,000 rows were still
running 72 s after all other load had ended: each commit reserved 139 MB for the changed rows, was `throttled` when the statement ran on them, and
was resent. The rows are now also bounded by a sixteenth of the memory for writes, above which the job starts over. Starting over on any
`throttled` would spend the three rounds on a brief shortage.
