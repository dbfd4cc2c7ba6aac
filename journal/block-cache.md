# The cache

## Problem

A server has about 256 MiB of cache for tables of tens of gigabytes. Keys follow a Zipf law, and
popular keys are scattered, so a cached block usually holds one useful row. Each miss is a GET.

## What to cache

`cargo run --release -p zograph-table --example table_benchmark -- cache`: 60 M symbols, Zipf
s = 1, blocks of 1,024 rows, 50,000 reads after a warm-up, one run. A row takes 129 bytes raw, 76
decoded with prefix-compressed keys, and 22 stored. Figures are store requests per read.

| Content of 256 MiB | Point read | Page of 100 |
|---|--:|--:|
| Decoded blocks with expanded keys (approximated) | 0.610 | 0.627 |
| Decoded blocks with prefix-compressed keys | 0.561 | 0.575 |
| Compressed blocks (approximated) | 0.408 | 0.433 |
| Compressed blocks of 8,192 rows (approximated) | 0.481 | 0.494 |
| 75% decoded blocks, 25% single rows (chosen) | 0.369 | 0.602 |
| 50% decoded blocks, 50% single rows | 0.345 | 0.619 |

The approximated rows were not built. They run the real cache with a budget scaled by the size of
the representation: 112 MiB and 1,024 MiB, which slightly overstates both differences.

Granularity matters more than representation. By itself, prefix compression saves 8% of the
requests, and the row cache 34% of those of point reads, at a cost of 5% more for pages. Compressed
blocks are best for pages, but each hit would pay most of the 190 to 380 µs of a decoding lookup,
which rules out 20,000 warm reads a second on a core. A compressed second tier is the next thing to
try for pages.

The row cache is keyed by run, so a merge makes its rows cold. Rows are copied out of their block,
and scans copy into 4 KiB buffers, so a caller's bytes never pin a block.

## When to load a filter

Reading a filter before its block would add a fourth round trip to a cold key, and the filters of
60 M symbols (120 MB) would displace blocks for keys that nearly always exist. So no lookup waits
for a filter: it reads the block, and loads the filter in the background only if the key was absent.
Upper runs and the write-ID tree get their filters after one miss per 65,536 keys. A test holds
10,000 absent keys over 1,000 blocks under 30 requests.

The cost: once the filters of a tree far exceed the cache, as those of a billion write IDs (2 GB)
do, an absent key takes two requests, of which it waits for one.

## Loads in flight

A load runs in a detached task, and concurrent misses of one extent share it. A caller may poll
once, drop its future and retry later. Errors are not cached. The cache's hash seed and shard count
do not depend on the machine, so a simulation evicts the same entries everywhere.

## Warm reads

`table_benchmark runs`, one memtable and five runs, wall time on a 32-core AMD EPYC virtual machine
with a load average of 20 or more from other builds; ranges over two to four runs.

| Read | µs |
|---|--:|
| Key among 1,000 hot keys | 3.7 to 4.0 |
| Key among 100,000, row cached | 3.5 to 4.5 |
| Key whose block is cached, including the insert into the row cache | 9.9 to 11.4 |
| Page of 100 | 34 to 53 |

The aim of 1 to 2 µs for a key was missed. The guess that cache misses dominate was wrong, since
1,000 hot keys are barely faster than 100,000: each upper run costs three cache lookups (row, index,
filter) and a key search. Keeping a small run's filter beside its descriptor would remove two of
the lookups; it was not tried. A page of 100 takes about all of the 50 µs that 20,000 reads a second
allow; the profile shows the reference counting of its 200 byte strings among the largest costs.
