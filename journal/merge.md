# Forks, diffs and merges

All figures are from release builds with the emulator's `s3` profile, on a 32-core AMD EPYC machine whose load
average was 45 to 70 from other work. Options without figures were compared by reasoning and not built.

## Merging into a branch that never stops

`main` takes 100 commits a second, so a merge that is valid only for the version it read never lands.

| Option | Outcome |
|---|---|
| Compute the result, commit it with `expected_version`, retry | Starves |
| Guard each merged row with `unchanged_since`, retry | Starves on a hot row, even if the commits change another property |
| **Send the base and the source value of each changed row, and merge in the committer** | Chosen. A concurrent commit costs another evaluation, not another plan |

Above 5,000 rows that evaluation would hold up other commits. A job then writes the merged rows as runs,
plus one run of the base and source values. The committer lists the keys written since the job's snapshot,
merges again those that this run has, and rechecks their endpoints. If more than 2,000 such keys have
accumulated, the job does the same first. Small merges and jobs share that evaluator.

Merging 100,000 rows (50,000 updates among 500,000 nodes, and 50,000 edges), through one of four servers,
while `main` took 100 commits a second that incremented Zipf-distributed rows of the same table:

| Version | Seconds, three merges a run, runs alternated |
|---|---|
| Pages of 512 keys, looked up in key order | 10.1, 11.6, 8.7; 7.9, 9.2, 8.8 |
| Pages of 8,192 keys, looked up at a stride | 3.4, 4.8, 4.7; 3.5, 5.0, 4.6 |

The first version had 512 lookups in flight, but neighboring keys share a block, so they all waited for the
same request. The two changes were measured only together. No concurrent commit
failed, the slowest took 310 ms, and every increment was there afterwards.

A merge that drops a column has no rows to send for it, so a value written to that column meanwhile was dropped without
a conflict. Planning again after any commit to the table would starve. The committer instead reads the rows written
since the plan at both versions, and asks for a new plan only if that column differs. It can read the older version only
until its next checkpoint, so the merging process makes the same check first, just before it submits.

That check took a row that was absent at the planned version for a new one, and compared it with the column's default.
Simulation seed 2003621, 1 of 100,000, showed the gap: the base had the row with 48, the target had deleted it, and a
concurrent commit inserted it with the default 7. An earlier commit would have been a conflict; this one lost the column.

| Option | Outcome |
|---|---|
| Plan again after any concurrent insert | Not built: it starves on a table with steady inserts |
| Plan again if the insert covers a tombstone | Not built: a replacing load, as in that seed, leaves none |
| A set of the deleted keys in the plan | Not built: it is unbounded, and an older committer cannot decode it |
| **List the target's deleted rows as changes whose source equals their base** | Chosen. The committer finds the base among the changes, and many of them make the merge a job. Rows deleted during the merge are added by the check before it submits |

## Merging a million rows

`zograph-bench merge --servers 1 --server-threads 4`, with the emulator and the client on the same 4 cores, took 28.2 s
for updates and 25.1 s for new edges, with as much CPU time. Half of the profile was point lookups and the row cache that
they fill: three for each row, and two more for each edge. The rest of the job was on the same thread.

| Step | Before | Now |
|---|---|---|
| Rows of the base and both sides | Lookups | The load's merge join (`TreeView`), one task for each state and page, 6 pages ahead |
| Merging the rows | In the job's task | 4 pages at once, on blocking threads |
| Writing | Memtables, sorted at each flush while the job waited | Plain buffers. Ascending rows are not sorted, and their runs are concatenated |
| Endpoints of new edges | Two lookups each | Each direction's run is joined with the nodes. Only the edges that fail go to the commit's own check |
| A node table without deletions | Scanned for tombstones | Not read |

These were measured only together; [history-reads.md](history-reads.md#against-the-targets) has the figures. Tables with
owners still check each row by lookups, 8 pages at once, and their units are still found by lookups on one thread. Neither was timed.

Two options were not built. One task for each key range would make every borrowed state of a plan shared, and the rows that
decisions replace do not come in key order. Copying a changed row without decoding it is wrong if the two encodings
differ and the rows do not.

An error with conflicts is recognized by its details, not by a field of `Error`. It reaches the filter that hides values
through stored replies and job statuses, which keep only the code, the message and the details. A lost flag would show those values.

## Finding what changed

| Option | Outcome |
|---|---|
| Skip the runs that both states share | A full scan after any compaction. Kept as the fallback |
| Read the log between the versions | Not in key order, so a page needs the whole diff in memory. Used by the change feed, one commit at a time |
| **Scan for rows with a newer version** | Chosen. Runs, fragments and blocks record their highest version, and compaction keeps the tombstones that a retained version needs |

Row versions mean something only within one branch, so each branch records its *origin*: the state whose
files it last took over. A diff between branches follows origins until they meet. Counting a diff of 100,000
rows took 0.9 to 2.6 s.

A branch that merges a much larger `main` adopts its files and applies its own changes on top. The adopted
rows and the reapplied ones then have the same version, so the reapplied keys go into a separate tree.
Updating a branch with 10 changes from a `main` with over 200,000 took 0.5 to 1.0 s. A restore is the same
adoption, of the branch's own earlier files. As a merge it would rewrite every changed row, and would keep
commits that arrive meanwhile. `main` never adopts another branch's files, so merging a large load into it
writes those rows again.

## Merge bases

Walking the commit graph would read the logs of deleted branches and search millions of commits for the
merges among them. A branch's history is linear, so its ancestors fit in a version vector, which is stored
in one of its trees. Each element also holds the number of that version's ancestors. The base is the element
of the two vectors' minimum with the highest count, and it is the only base exactly if that count equals
the size of the minimum. A merge reads the whole vector, which has one row for each branch ever merged;
that has not been measured beyond a few dozen.

Two concurrent merges in opposite directions leave two bases. Picking one can silently undo a change, so
the bases are merged, row by row and on demand; [merge-bases.md](merge-bases.md) has what happens where they conflict.
Merges of different branches into `main` raise different elements, so they do not invalidate each other.

## Fork latency

A fork pins its source, writes the rows that the source has only in memory, takes the committer role of the
new branch, and commits. `zograph-bench branches --servers 16 --scale 0.0002`, 200 forks under 100 commits
a second; the first four rows were run alternately:

| While the pin commits | p50 ms | p99 ms |
|---|---|---|
| Nothing | 420, 446, 454 | 654, 660, 898 |
| The flush | 380, 363, 381 | 558, 521, 600 |
| Taking the role | 371, 365, 381 | 548, 534, 1,028 |
| Both at once | 284, 276, 296 | 458, 438, 440 |
| **The role, then the flush** | 315, 316, 311 | 482, 476, 491 |

The fastest variant was wrong: the simulation crashed a fork after its flush and before its head existed,
and no collector could find that file.

At `--scale 0.001` the chosen variant has a p50 of 309, 322 and 314 ms, but a p99 of 821, 671 and 746 ms, which
misses the goal of 700 ms in two runs of three. One run of 1,000 forks had a p99 of 605 ms and a maximum of
771 ms. The suspect is each server's first fork, which has to load the state of `main`; that was not
isolated. Merges of 1,000 rows in the three runs took at most 546 ms.

One server forked and wrote 1,500 branches. Idle, the four servers then made no request in 20 s, and that
server had grown by 14 MiB.
