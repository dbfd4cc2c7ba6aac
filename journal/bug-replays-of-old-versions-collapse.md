# Reads, forks and pins of earlier versions collapsed

**Found by** a model tester of load and overload.

**How it showed.** Above about 7 reads of uncached versions, or 10 forks with `source_version`, a second, nearly all waited 22 s and got
`unavailable`. On a replica, the waiting reads took the permits of the reads of the latest version.

**Cause.** Three locks of a branch had unbounded queues. Once the wait equalled the timeout, each request timed out during its own replay.

**Fix.** `ReplayQueue` runs four replays of a branch at a time, and lets 64 wait for at most 10 s. Further ones are `throttled`. Requests that can share
a replay wait for it, and do not count. A fork's wait for the files of other named versions ends at the same 10 s.

**What remains.** The commits of the feed and of a row's history are reconstructed outside this queue. They had no common lock.

**Cost.** A burst of over 68 different uncached segments or versions is partly refused, although some of it would have finished within 22 s.

**Tests.** `an_overload_of_reads_of_old_versions_is_throttled`, `an_overload_of_forks_of_named_versions_is_throttled`.
