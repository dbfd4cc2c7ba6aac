# The response cache

## Problem

A warm page of 100 edges may cost 50 µs. A server in C that only receives a request and sends 20 KB needs
22 to 32 µs of that, and zograph's HTTP stack 10 to 18 more ([read-path.md](read-path.md#second-pass)).
Finding and encoding the rows took another 25 to 45 µs, much of it in cache misses. Four changes to that
path saved an eighth of a page's time, where half was needed.

## Design

A branch name and a version identify rows forever, also after the branch is deleted and created again. So
a response is cached under the branch, the version and the operations, and is never invalidated.

| Question | Choice | Rejected, without being built |
|---|---|---|
| Where to look it up | After the token is checked and the snapshot is resolved, so rights, retention and deletion work as before | In the HTTP layer, by the request's body: about 2 µs less, but a second copy of those rules |
| Which reads | Pages of a stated version | The latest version, which changes 15 times a second on a busy branch, and whose read waits 20 ms for the head anyway. Single rows, which the row cache has |
| When to insert | At the second miss within about 4,096, so a client that pages through a table once evicts nothing | At the first miss |
| Memory | A tenth of the blocks' capacity, taken at the first insert | One eviction policy for both: a page's JSON is several times its decoded rows, so responses could evict blocks that all fit, and turn 30 µs into a get |
| Key | The whole request, compared on a hit | Its hash alone, with which one client could choose another's answer |

## Result

CPU time per request in µs, by the [interleaved method](read-path.md#second-pass); three runs.

| Requests | Before | With the cache | Paired ratio |
|---|--:|--:|--:|
| Zipf over 648 pages | 75, 98, 90 | 41, 50, 48 | 0.54 |
| Nearly all distinct: a page and an absent key | 111, 121, 109 | 119, 124, 122 | 1.05 |
| Point reads | 55, 45, 45 | 57, 43, 45 | 1.00 |

The benchmark's pages, about 16 MB, all fit in the default 19 MiB, so its hit rate is the best case. Reads of
a moving branch gain nothing. `--distinct-requests` measures the worst case, and the other changes more than
repay its 5%. The effect on store requests when the data exceeds the cache was not measured: blocks lose a
tenth of their space, but a cached page needs none of its blocks.

With `zograph-bench reads --kind page --stated-version --servers 1 --server-threads 1 --commit-rate 0
--isolate-servers --http1`, alternately, 5 s after a warm-up of 3 s, at a load average of 2 to 11:

| Build and keys | Offered | Served | CPU, µs | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 9,000/s | 7,100 to 9,000/s | 120, 141, 100 | 224, 544, 0.8 | 433, 1,337, 209 |
| After, Zipf | 20,000/s | 19,900 to 20,000/s | 44, 46, 38 | 11, 40, 0.4 | 184, 169, 100 |
| After, `--distinct-requests` | 9,000/s | 8,900 to 9,000/s | 92, 88, 86 | 0.6, 0.5, 0.4 | 193, 124, 94 |

The rate is met for repeated pages, and the p99 of 2 ms is not. While builds ran on the other cores, a cached page
took 40 to 76 µs, and point reads did not hold 20,000 a second either. The likely cause of the p99 is that the core
is 77 to 92% busy on a machine whose speed varies by a factor of 2, but that was not isolated.
