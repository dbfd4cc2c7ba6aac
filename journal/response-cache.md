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
