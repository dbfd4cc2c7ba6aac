# Checking a load against concurrent commits

## Problem

A load runs for seconds to hours while small commits change the same tables. It must leave no dangling edge
and no stale index entry, must not starve, and must not make other commits wait.

## Options

| Option | Outcome |
|---|---|
| Refuse the load if one of its tables changed | Never commits at 100 commits/s |
| Look up every endpoint in the committer | Millions of reads while other commits wait |
| Replay the log since the base | Reads the changes of all tables; not built |
| Check once against the base, then only what changed in the relevant trees | Chosen |

The merge of each edge order yields its distinct leading nodes for free. Those of all edge tables are merged
and joined once with each node table. The join scans while keys are dense, and switches to 512 concurrent
lookups after 8,192 rows without a key, so a small load does not read a large table. Both thresholds are
estimates from the block size, not tuned.

The loading process then catches up in rounds, and the committer repeats the same function for the last
changes, at most 100,000; beyond that it sends the load back. With 2 M rows under 100 commits/s on the `s3`
profile, loads took at most 2.9 s, and the longest gap between commits was 159 ms (p99 233 ms). Through a
server the figures were 7.0 s, 189 ms and 224 ms, so low-priority threads, which I had planned, were not built.

## Cases that need more than a recheck

- **Created endpoints.** A default node in the load's run would overwrite the real node that an indexer wrote
  meanwhile. The check therefore copies the concurrent row above the run.
- **Index entries.** The load's row wins over a concurrent write, whose index entry must then be deleted.
  Corrections go into further runs, not into the payload, so their number is unbounded.
- **Deletions without tombstones.** A concurrent `replace` leaves none. Rebuilding the load could repeat
  forever, so the loader compares the two snapshots of that tree instead.
- **A refusal after a lost reply** says nothing of the earlier attempt. The loader closes the job first, after
  which that attempt has committed or never will, and then asks for a replay.

## Evidence

A seeded test races loads in two processes with commits on ten nodes, and compares every version, both edge
orders and both indexes with a serial model. To see that it can fail, six parts of the check were disabled in turn:
the committer's recheck, its watch of the trees, the snapshot comparison, created endpoints, index corrections,
and edges added to removed nodes. Each gave a dangling edge, a wrong index or a wrong row.

## Uploads

Parts could have been files of an open job, but a job needs heartbeats and no server owns an upload. They are
objects named by write ID and content hash instead, and expire by age, which is safe because a missing part
only fails the load. The digest of an input is a hash of its 4 MiB parts' hashes, so a retry is recognized by
either route, and a server recognizes it without reading the parts.

## Uploads with smaller parts

The job hashed the content and a replay hashed the part IDs, so with parts under 4 MiB the identical request got
`write_id_reused`. Refusing small parts would have broken the manual, and a streaming hash would have changed stored
digests. Now the result of such a load also stores the digest of its part IDs, which answers an identical resend after
the parts are deleted. Parts that are cut a third way are downloaded and hashed; the listing's sizes show when that is needed.
