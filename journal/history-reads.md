# Reading history: the feed, row histories, diffs and verification

## The problem

On the emulator's `s3` profile a row's history gave 33 versions a second, the feed of one-at-a-time
commits 223 commits a second, and a cold diff 26,000 rows a second. Each was a chain of round trips:

| Read | Round trips in sequence |
|---|---|
| Row history | One read of the head per version, for its log entry. Then one segment at a time |
| Feed | The old row of each commit after that of the previous one. Every intent twice, for the commit and for its snapshot. A page ended at each checkpoint |
| Diff | 512 point lookups at a time, but 512 adjacent keys are in one or two blocks |

A first guess, that a snapshot was rebuilt per version, was wrong: one snapshot already served a segment.

## The design

- A log entry comes from the memtable of a cached snapshot, or from the view, with no read of the head.
- `HistoryCache` keeps a segment's decoded batches (64 MiB) beside its snapshot, with a lock per segment.
- Up to 8 segments (48 MiB of snapshots, judged by the recent ones) load in the background, in the
  reader's direction. A row history starts that after 16 changes that are at most 128 versions apart on
  average. A request with a cursor reads ahead of its page.
- A feed page with a cursor spans checkpoints and has up to 10,000 commits. It loads the blocks of its old
  rows concurrently (16 MiB of rows), and then runs the same sequential code as before.
- A diff reads each side with one scan, and returns to lookups after 32 skipped rows per key.
- Verification reads a file whole once, and its other fragments by range. Before, each tree of a
  checkpoint read the shared file whole.

## Measurements

Dev build, `serve --threads 4`, a new server process per run, `emulator --profile s3`, a Python client
whose JSON parsing is included, 32 cores at a load of 45 to 70. One run before; several after, all
listed. Runs marked * were stopped after 25 or 30 s. The feeds' changes had equal hashes before and after.
The runs after predate the rule that a first feed page ends at a checkpoint, which adds one page.

| Read | Before | After |
|---|--:|--:|
| History of 3,001 versions, pages of 100 | 33/s* | 2.7, 2.2, 2.3 s |
| The same, `limit=3100` | 34/s* | 2.0, 1.7, 1.8 s |
| Feed, 3,000 commits with an intent each | 223/s | 1,312, 1,629, 1,356/s |
| Feed, 60,000 commits of 500 writers to 100,000 rows, `limit=1000` | 3,898/s | 7,757, 9,586, 6,428/s |
| The same, `limit=10000` | 3,279/s | 11,905, 12,291, 13,157/s |
| Diff of 1 M updated rows, `summary` | 25,800/s* | 3.8 s |
| The same, all rows in pages of 100,000 | 20,300/s* | 17.2 s |
| `verify` of 10 tables and 1,511 commits, 5.4 MB stored | 26.1 MB read | 8.7 MB read |

The diff's scan and the verification are single changes. The changes to the feed and the row history were
measured only together.

## Against the targets

Release builds without LTO, `--servers 1 --server-threads 4`, the `s3` profile, and a new server for each measurement. The server,
the emulator and the client share 4 cores (`taskset`) of a machine at a load of 40 to 105. "Before" is 16c5aca and "after" 433d488.
The feed's runs alternated. The other cases ran once before, and an hour earlier.

| Case | Target | Before | After | `zograph-bench ...` |
|---|--:|--:|--:|---|
| `verify`, 1,500 forks of 10,000 rows | 20 s | 418 s | 5.0, 5.0, 5.5 s | `maintenance` |
| `gc` that checkpoints every fork | 20 s | 58 s, 110,000 requests | 20.7, 19.4, 19.7 s, 94,000 | |
| `gc` with nothing to do | 20 s | 34 s, 46,000 | 7.9, 8.7, 7.8 s, 28,000 | |
| `gc` that expires all history, 500 forks deleted | 20 s | 71 s, 153,000 | 27.1, 28.0, 28.0 s, 127,000: **missed** | |
| Merge of 1 M updated nodes | 5 s | 28.2 s, 573 MiB | 3.9, 3.9, 4.5 s, 289 MiB | `merge` |
| Their diff, as counts | 5 s | 3.2 s | 2.8, 2.6, 3.1 s | |
| Their diff, with all rows | 5 s | 4.7 s | 4.9, 4.6, 4.8 s | |
| Merge of 1 M new edges | 5 s | 25.1 s | 3.7, 4.0, 4.4 s | `merge --kind edges` |
| Merge of 1 M new nodes | 5 s | | 3.8 s | `merge --kind nodes` |
| Feed, 60,000 commits of 500 writers | 20,000/s | 20,500, 18,800, 18,200/s | 25,200, 23,600, 21,200/s | `feed` |
| Feed, 3,000 commits of one writer | 20,000/s | 1,230, 1,210, 1,230/s | 1,740, 1,810, 1,840/s: **missed** | |
| One row's 3,001 versions | 2 s | 1.7, 1.5, 1.5 s | 0.9, 1.2, 1.0 s | |

- The feed yielded after every commit, and each yield woke another thread: 30% of its samples. It now yields every 512 keys,
  pairs only the tables that a commit wrote, and estimates no sizes for up to 16 keys. Together, CPU time fell from 1.7-2.7 s to 1.3-1.5 s.
- Reading 32 segments ahead instead of 8 gained nothing at first (2.6 and 2.9 s against 2.4 s). The limit was judged by the largest
  of the last 32 segments, and the first had 100,000 rows. It is now judged by the last two.
- A diff reads its rows as a [merge job](merge.md#merging-a-million-rows) does. That replaced a reader of its own and cut the peak
  from 269 to about 230 MiB, but gained no time: listing the keys, decoding and JSON stay on one core.

## Limits, and options not taken

- Commits that have an intent each need a get each. A new server on 4 shared cores reached 10,000 gets a second, after
  0.5 s for its first page. 20,000 such commits a second would need one object per segment, which is a change of format.
- 100 queries that each delete 10,000 of 1 M rows take 25.8 s, 0.25 s each from first to last, without
  any of these changes. That is linear; less needs fewer commits.

## What failed

- First pages that spanned checkpoints differed from the answers recorded with format 1, and made a reader
  of a few commits wait for 8 segments. They end at the checkpoint again.
- Ending `read_commits` at 16 MiB within a segment saved no memory, because the rows share its buffers.

## Figures of release `88436a9`

[Machines](benchmark-workloads.md#figures-of-earlier-releases) S, L and C are described with the other earlier figures.

### History and maintenance

Three runs each at commit `433d488`, without link-time optimization. The server, the emulator and the client shared 4 cores of L, which other work
kept at a load of 40 to 105. Each command takes `--servers 1 --server-threads 4`.

| Case | Target | Result | Command |
|---|--:|--:|---|
| Change feed of 500 concurrent writers | 20,000 commits/s | **21,200 to 25,200** | `feed` |
| Change feed of one sequential writer | The same | 1,740 to 1,840: **missed**. Each commit takes a get | |
| One row's 3,001 versions | 2 s | **0.9 to 1.2 s** | |
| Merge of 1 M updated nodes; of 1 M new edges | 5 s | **3.9 to 4.5 s; 3.7 to 4.4 s** | `merge`, `merge --kind edges` |
| Their diff, with all rows | 5 s | **4.6 to 4.9 s** | `merge` |
| `verify` of 1,500 branches | 20 s | **5.0 to 5.5 s** | `maintenance` |
| `gc` of them, with nothing to do | 20 s | **7.8 to 8.7 s** | |
| `gc` that checkpoints each | 20 s | 19.4 to 20.7 s | |
| `gc` that expires all history | 20 s | 27 to 28 s: **missed**. Each branch needs several swaps | |
