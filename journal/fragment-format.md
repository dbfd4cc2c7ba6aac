# The fragment format

## Problem

Fragments must be Parquet files that other tools can read, yet serve a cold key in few round trips
(a GET takes 20 ms at the median and 100 ms at p99), carry a checksum for every byte range read,
and cost one PUT per checkpoint, whether it has 2 or 120 trees.

## Design

| Choice | Reason |
|---|---|
| A block is a row group with one page per column: at most 1,024 rows or 64 KiB decoded | One ranged GET, one checksum and one cache entry cover the same rows |
| Our own index after each fragment, which the run descriptor locates | Parquet's footer covers a whole file, has no checksums, and takes a round trip to find |
| The descriptor of a one-fragment run is inline, under 256 bytes | No manifest request. A fragment of up to 128 KiB is read whole, in one request |
| A checkpoint's small trees are consecutive fragments of one file | One PUT. The cost: the file lives until the last of its runs is merged |
| Every 16th key has prefix length 0, which `DELTA_BYTE_ARRAY` allows | Blocks are searched and cached without expanding their keys |
| The page codecs are ours; the `parquet` crate writes page headers and the footer | Its codecs are private, and its readers return expanded keys. A test reads our files with its reader |
| A Bloom filter of 16 bits per key for every 65,536 rows | 2 stored bytes a row. See `block-cache.md` for when one is loaded |
| The greatest version per run, fragment and block | A scan for changes skips the rest. A layer above one with changes skips nothing, since its old entries can hide those changes |

Tests on a paused clock hold the request counts: a cold key or a cold page of 100 over four
multi-fragment runs takes three sequential round trips (manifest, index, block).

## Block size

60 M synthetic symbols with 129 bytes of key and value each, Zipf keys, a 256 MiB cache of blocks
only (`table_benchmark cache`, one run):

| Rows per block | Stored bytes per row | Requests per point read |
|--:|--:|--:|
| 256 | 24.0 | 0.521 |
| 1,024 (chosen) | 21.9 | 0.561 |
| 8,192 | 19.5 | 0.653 |

Blocks of 8,192 rows store 11% less, but miss 16% more often, and each miss decodes eight times the
rows. Blocks of 256 rows miss 7% less often, which the row cache erases for point reads (0.372
against 0.369), and have four times the index entries.

## Speed

`cargo run --release -p zograph-table --example table_benchmark -- runs`: 4 M rows, a store in
memory, wall time. Ranges are over four runs, two of them under `perf`, on a 32-core AMD EPYC virtual
machine with a load average of 20 or more from other builds.

| Operation | Result |
|---|--:|
| Write, one core (includes freeing the input rows) | 2.3 to 2.7 M rows/s |
| Merge five runs, one part at a time | 1.4 to 2.1 M rows/s |
| The same, four parts at a time | 3.8 to 4.9 M rows/s |
| Scan past the cache | 3.6 to 4.4 M rows/s |
| Scan from the cache | 5.0 to 8.5 M rows/s |
| Lookup that verifies and decodes a block | 190 to 380 µs |

The aim of 3 M rows/s per core was missed for both writing and merging. In the profile of the
encoding and decoding threads, the largest items are the kernel zeroing new pages and Zstandard;
no function of ours stands out. Four parts gain only 2.3 to 2.6 times: the input divides into five
parts, so the last runs alone.

Not tried: copying blocks that no other input overlaps into a merge's output without decoding them,
negative compression levels, and the `parquet` crate's Arrow reader and writer on the same data.

## Bounds of the decoder

Every bound of the decoder was compared with the encoder. One did not hold. A fragment ended at its stored size, but
its index has one key per block, and decompression stopped at 1 GiB. Keys of 32 KiB that compress well, which an
index of eight columns can have, add that much in 65,536 rows. A fragment now also ends at 8 MiB of index. The
decoder accepts the 4 GiB that the old writer's offsets allowed, and the encoder checks the same constant.

I also suspected a limit of 32,767 row groups per Parquet file. Their ordinal is optional, and the library omits it beyond that.
