# Commits that share a counter

## Problem

Every indexer commit increments one row. An `update` read that row's value, so any commit in between invalidated the whole evaluation, and the sequencer repeated it.
That is cheap for a commit of one row, but it moved most of an indexer commit's evaluation into the serial stage. A heavy or cold one reserved the counter instead,
and all others waited. A longer queue made more evaluations stale. On an overloaded machine, 1,000 indexer commits a second collapsed to 183, with 2.7 further evaluations
and 89 waits for each commit. [Replicas](validation-reads.md#second-decision-replicas) alone raised that only to 467.

## Options

| Option | Assessment |
|---|---|
| Merge operands in the log, as in RocksDB | Every reader, diff and merge would have to fold them, and an overflow could not be refused |
| Evaluate only the invalidated mutation again | It needs the dependencies between mutations |
| **The sequencer applies the update to the latest value** | Chosen. The log still holds plain rows |

The evaluation records only that the row exists, and keeps a function from its old value to the new one. The sequencer calls that if the row has changed, and replaces the value in the record.
If it fails, as on an overflow, the request is evaluated again.

This is serializable only if the old value has affected nothing else. So the evaluation depends on the value as before if a guard or a later mutation reads the row, if the row is written again,
or if the commit is refused, spilled or has bulk edits. The same holds for an edge, which has two entries, and for an indexed column. Limits of 16 rows and 4 KiB a row bound the serial work.
`SET` in a query is not covered.

## Result

500 indexer commits a second, with replicas, as in that entry. One run before, and three after:

| | Further evaluations per commit | Committer's CPU per commit, µs |
|---|--:|--:|
| Before | 0.44 | 1,258 |
| After | 0.01 to 0.03 | 962 to 1,103 |

With 128 MiB of cache, 1,000 a second then landed with no refusal, in one run.
