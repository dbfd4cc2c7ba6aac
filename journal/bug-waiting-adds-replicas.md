# On full cores nearly every server became a replica

**Found by** benchmarks of 16 servers on two and four cores.

**How it showed.** 15 of 16 servers applied the log and filled their caches, and the commit p50 was seconds.

**Cause.** A replica's load was the elapsed time of its polls, which includes the waits for a processor, and a full queue doubled the number of replicas. Both rise with every further replica.

**Fix.** The load is at most the CPU time of the process. A full queue adds no replica.

**Measurements.** `zograph-bench commits --servers 16 --server-threads 2 --cache-mib 8` on 9.6 M rows, with a switch for each change, no LTO, and 8 or 16 such clusters at once on 32 virtual cores.
Each cell has the times that a server began to follow the log, and the commit p50 in s.

| Variant | 3,000 reads/s on 2 cores, two runs | 1,000 commits/s and 2,000 reads/s on 4 cores |
|---|---|---|
| Before | 19, 30.1; 18, 20.3 | 19, 11.5 |
| No pacer | 20, 34.4; 18, 25.0 | 18, 9.9 |
| No replicas for a full queue | 17, 28.4; 17, 22.3 | 17, 9.6 |
| CPU time | 8, 23.6; 13, 13.5 | 10, 10.7 |
| **Both** | 10, 19.0; 8, 10.3 | 5, 6.4 |
| No replicas for a full queue, and only a load that has lasted 3 s | 7, 20.6; 10, 11.9 | 10, 8.3 |
| Never more than two replicas | 7, 19.0; 12, 11.5 | 7, 6.2 |
| Both, one replica for a refused read, and a sender refuses in proportion to its refusals | 5, 12.1; 6, 8.3 | 5, 11.0 |
| Before, with 4 servers | 7, 7.2 | 7, 0.3 |

**Left open.** The replicas no longer multiplied, but [commits were still slow](bug-refused-reads-fill-cores.md), also with two replicas. The load generator shares those cores, and its own lag had a p50 of 0.7 to 10 s in the runs with 16 servers.
These runs preceded the changes of the commit queue. The request threads of all servers together take the cores from the committer, and nothing gives its threads priority.

**Cost.** A step in the reads adds replicas after 0.25 s of measured load, not at the first queue.

**Test.** `the_waits_of_threads_for_a_processor_are_no_load`.
