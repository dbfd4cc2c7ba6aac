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
which rules out 20,000 warm reads a second on a core. The next section builds them as a second tier.

The row cache is keyed by run, so a merge makes its rows cold. Rows are copied out of their block,
and scans copy into 4 KiB buffers, so a caller's bytes never pin a block.

## Compressed blocks, and a local disk

Each option was built and run end to end, three times, with every answer checked:

```sh
zograph-bench reads --stated-version --servers 1 --server-threads 1 --commit-rate 0 --kind mixed --rate 1500 \
    --scale 0.02 --server-argument=--cache-mib=16 --warm-up 14 --duration 6 --profile s3  # or s3-express
```

That is 19 M rows, with Zipf point reads and pages in equal parts. A quarter of the 16 MiB holds
single rows in every option. Four options ran side by side on six cores of a loaded machine, in two
series, each with its own baseline. Requests and CPU time are per read, and times are in ms.

| Option | `s3`: requests | p50 | p99 | `s3-express`: requests | p50 | p99 | CPU, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Decoded blocks only** | 0.52 to 0.53 | 1.6 to 2.2 | 72 to 73 | 0.48 to 0.49 | 1.2 to 2.2 | 10 to 12 | 271 to 344 |
| 50% compressed, 25% decoded | 0.46 to 0.47 | 1.1 to 1.5 | 69 to 72 | 0.43 | 0.9 to 1.6 | 10 to 11 | 274 to 348 |
| 70% compressed, 5% decoded | 0.71 | 10 to 12 | 99 to 100 | 0.72 to 0.74 | 3.2 to 3.8 | 15 to 17 | 336 to 408 |
| Decoded, and 64 MiB of disk | 0.12 to 0.13 | 0.7 to 0.9 | 51 to 54 | 0.11 | 0.6 to 0.9 | 8 to 9 | 252 to 311 |
| **Decoded blocks only** | 0.53 | 3.3 to 6.0 | 73 to 75 | 0.49 | 2.9 to 3.7 | 12 to 14 | 337 to 362 |
| 30% compressed, 45% decoded | 0.49 to 0.51 | 2.0 to 5.1 | 73 to 77 | 0.45 | 2.0 to 3.1 | 12 to 14 | 338 to 364 |
| One budget; decoded at the second use | 0.49 to 0.51 | 2.3 to 4.3 | 74 to 77 | 0.46 to 0.47 | 2.2 to 3.2 | 12 to 13 | 337 to 362 |
| Decoded, and 16 MiB of disk | 0.39 to 0.40 | 1.5 to 2.5 | 69 to 73 | 0.37 | 1.5 to 2.2 | 11 to 13 | 370 to 381 |

The other side of the trade-off is data that fits the cache when decoded. Pages of 1 M rows with 32
MiB, at 2,000 a second, needed at most 0.001 requests each with any option:

| Option | CPU per page, µs |
|---|--:|
| Decoded blocks only | 123 to 148 |
| 50% compressed, 25% decoded | 166 to 194 |
| One budget; decoded at the second use | 119 to 133 |

**Memory holds decoded blocks only.** Compressed blocks save 6 to 12% of the requests, less than the
25% that the approximation promised, and the p99 does not move: with Zipf keys the hit rate grows
with the logarithm of the capacity.

- A fixed share costs a third more CPU time as soon as the data fits 75% of the cache and not 25%.
- Nearly all compressed was expected to need the fewest requests, and needed the most. The likely
  cause is that fragment indexes live in the decoded share and were evicted.
- One budget avoids both costs and gains least. It also makes the second read of a block wait for
  its decoding, where callers that poll once and retry rely on a block being ready after one load.

The fixed share is in the commit "Add a disk cache and a compressed tier for blocks", the single
budget in "Try one budget for compressed and decoded blocks", and "Keep only decoded blocks in
memory" removes them.

**A local disk pays, and is off by default** (`serve --disk-cache-dir`). At four times the memory it
saves 77% of the requests under both profiles; the p99 falls by 28% under `s3` and by 20% under
`s3-express`. It is off because servers are meant to need no disk, and because it must be filled
first: one of 400 servers that share 2,000 reads a second loads about 50 KB of blocks a second, and
would take a day to fill 4 GiB. The measured file stayed in the page cache. A direct 20 KiB read of
the same virtual disk took 0.11 ms (p99 0.22 ms), against 3 and 20 ms for a request.

The file is a ring buffer of blocks as they are stored, with its index in memory. It needs no format
and no recovery, since it has no name and starts empty, and no checksums or locks of its own, since
the fragment's index has the checksum of every block: a damaged, overwritten or half-written block is
a miss. Eviction is first in, first out; no other policy was tried, nor keeping the file across restarts.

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
the lookups; it was not tried. The page figure includes copying its rows, which reads over HTTP
no longer do; see [read-path.md](read-path.md).
