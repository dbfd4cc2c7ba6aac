# Sorting a bulk load

## Problem

A load must turn unsorted input of any size into sorted runs, both directions for edges, at twice the rate
of Kuzu and in bounded memory. Keys are users' strings of about 90 bytes with long shared prefixes, so an
edge key has 190 bytes and is sorted twice. The code also runs in the deterministic simulator, which rules
out thread pools and blocking channels.

All figures are from 1 M nodes and 8 M edges (1.5 GB of CSV), 16 threads, on a 32-core machine at a load
average of 50 to 80. They are CPU times unless stated.

## Design

One sequential pass per input cuts it into chunks, visiting only quotes and line breaks. Each chunk is one
blocking task that parses, encodes, sorts and writes a segment: 32 KiB blocks, prefix-compressed, then LZ4.
The blocks' first keys split the key space into ranges, and each range is merged into a fragment by a chain
of short blocking tasks. Semaphores bound both, so the simulator runs the same code inline.

Considered and not built:

| Option | Why not |
|---|---|
| Map node keys to integers first, as Kuzu does | The dictionary grows with the node table: 59 M symbols do not fit a server |
| Partition by sampled keys while reading | A pipe cannot be sampled, and input that is already sorted defeats a sample of its start |
| Upload each sorted chunk as its own run, and let compaction merge | Duplicates and endpoints need a merge anyway, and reads would face hundreds of runs |
| Finish one table before reading the next | Less temporary disk, but 70 tables would wait for 70 uploads in turn, and a bad last file would be found late |

## The in-memory sort

Nanoseconds per record for buffers of 60,000 edge keys, sorted and copied out; three alternating runs:

| Sort | Runs |
|---|---|
| `sort_unstable` on key slices | 449, 390, 508 |
| Radix sort by 7-byte words after skipping the common prefix | 264, 307, 399 |
| The same, depth first, with a prefetch loop | 190, 229, 227 |

I expected comparisons to dominate. The profile of the second variant showed instead that about a quarter of
the whole load was single loads waiting for memory: a 16 MiB buffer is far larger than the L2 cache, and each
record was fetched once to be sorted and again to be written. The third variant touches a group's records in
a loop of independent loads, and writes a group as soon as it is sorted.

It landed together with allocating sort buffers at full size and smaller key ranges, so the whole-load
figures do not separate the three: 41.7, 38.6 and 38.8 s before; 32.8, 33.5 and 30.3 s after, alternating.
Kuzu took 53.0, 52.4 and 54.9 s in the same rounds.

Shrinking the chunks with `--memory-mib 256` instead gained nothing (44.4 and 40.4 s): the extra merge pass
costs what the cache gains. It also left the peak at 835 to 885 MiB, which showed that fragments under
construction, not sort buffers, held most memory. Ranges are now sized from the memory limit.

### Short keys, and the merge

With integer keys the load took 0.6 to 1.0 of Kuzu's time. The prefetch loop read four cache lines of a 16-byte record, after
another miss for its slot, and the heap compared whole keys through `memcmp`. Nanoseconds per record for the sort (with its
spill) and the merge, of 4 M integer and 2 M string edges in buffers of 24 MiB, the least of four runs:

| Version | Integer keys | String keys |
|---|--:|--:|
| Before | 272 + 51 | 452 + 114 |
| Prefetch within the record; origins as differences; no LZ4 after a block that it does not halve; a tree of losers | 155 + 34 | 392 + 98 |
| Headers beside the keys; sort words relative to a pivot | **138 + 43** | **340 + 92** |
| The same, without a prefetch in large groups | 148 + 34 | 402 + 90 |

The tree of losers uses offset-value codes. A segment already stores the prefix that a key shares with its predecessor, so the
code of a new record costs no comparison, and equal keys and the end of a range fall out of it. The first version was no faster
than the heap (146 against 141 ns for about 100 segments, one run): it selected between two arrays, which went through memory.
With scalar minima it takes 78 ns. Buffers of 2 MiB sort integers in 105 ns, but need 12 times as many segments, and were not kept.

A sort word used to need two passes over a group: one for the common prefix and one for the next bytes. Where a key differs from
one pivot gives both. An input of known size is also cut into at least 4 chunks a thread; that was not measured by itself.

Whole loads, three alternating runs at a load average of 80 to 105. [load.md](../docs/load.md#measurements) has Kuzu's times.

| Keys, cores | Before, s | After, s | CPU s before | CPU s after | Kuzu's CPU s |
|---|---|---|---|---|---|
| Integers, 4 | 6.1, 4.3, 5.0 | 3.8, 3.8, 3.3 | 11.2 to 11.6 | 8.7 to 8.8 | 13.7 to 16.1 |
| Integers, 16 | 2.0, 2.2, 2.1 | 1.8, 1.7, 1.7 | 11.4 to 13.4 | 9.4 to 10.9 | 14.2 to 16.9 |
| Strings, 4 | 10.0, 10.3, 11.1 | 8.1, 9.9, 9.4 | 23.7 to 29.4 | 22.1 to 25.1 | 37.5 to 46.6 |
| Strings, 16 | 4.5, 3.6, 4.3 | 3.7, 3.3, 3.6 | 24.7 to 29.7 | 23.1 to 25.9 | 41.6 to 43.7 |

Only strings on 16 cores have twice Kuzu's rate in the median. Each edge is still parsed into values, and copied, sorted and encoded twice.

## Memory

`--memory-mib` sized the sort buffers, but bounded little else. Peak resident MiB with 32 threads, one run each, on the
inputs of `zograph-bench import --scale 0.01` (9.6 M rows), two of its files (1.9 M rows), and 200,000 random rows of 4 KB:

| Version | Limit | 1.9 M rows | 9.6 M rows | 4 KB rows |
|---|--:|--:|--:|--:|
| Before | 1,024 | 873 | 1,283 | 944 |
| Before | 128 | 544 | | 791 |
| Before, with `MIMALLOC_PURGE_DELAY=0` | 1,024 | 374 | 588 | 569 |
| Every buffer bounded in bytes | 256 | 251 | 382 | 317 |
| The same, large blocks released at once | 256 | | 160 | 158 |
| **The same, with reused buffers** | 256 | 156 | 218 | 198 |

There were two causes. Ranges were sized in rows, with a floor of 65,536, so wide rows or many threads passed any limit;
so did each index's sort buffer and the existing rows that a batch looked up. All are now shares of one budget, which
also caps the threads. A range ends its fragment at a size, and gives its place to the next range while that uploads.

The other half was the allocator, which keeps freed blocks for 4 s while other threads take new ones:

| Option, on the 9.6 M rows at 256 MiB | Peak MiB | System CPU s |
|---|--:|--:|
| Default | 347 | 2.3 |
| `page_full_retain=0`; `page_reclaim_on_free=1` | 351; 398 | 2.2 |
| `purge_delay=10` | 297 | 2.6 |
| `purge_delay=0` | 153 | 8.4 |
| Blocks of 1 MiB or more released at once | 160 | 9.2 |
| **From 512 KiB, with text chunks and sort buffers reused** | 218 | 4.4 |

Those runs allowed a thread for each 24 MiB. An upsert over existing rows with indexes then still took 1,122 MiB of 1,024:
the lookups of 48 ranges grew the process to 297 threads, each with its own allocator pages. With 24 load threads and
768 MiB it took 707, and with the present 20 and 1,024 it takes 636.

I also suspected mimalloc's 4 MiB pages and rebuilt without them; they were off already. Only `zograph load` changes the
allocator's setting, since a committer allocates intents of that size all the time. A server gives a load 128 MiB
instead of 192. With two loads and a full cache it peaked at 684 MiB, against 1,009 before.

`zograph-bench import --scale 0.01 --servers 1` on 6 cores, `s3` profile, alternately, with other work on the machine.
The overlapped uploads and LZ4 without its `safe-encode` feature were measured only together with the memory changes:

| Version | M rows/s | CPU s | Peak MiB |
|---|---|---|---|
| Before | 1.20, 1.15, 1.21 | 29.3, 32.2, 28.7 | 768, 711, 763 |
| After | 1.28, 1.35, 1.36 | 31.7, 31.1, 28.8 | 458, 439, 442 |

## What is left

The profile is flat. For string keys, `memmove` takes 14%, LZ4 and reading segments 9%, and zstd 8%. A merge of 135 segments
holds 4 MiB of blocks, more than L2. Smaller blocks are untried. So is a measurement on an idle machine: 30 s of
CPU on 16 cores bounds the load at about 4.8 M rows/s, and the best run here reached 2.0 M.

## The CSV tokenizer

The `csv` crate does not say whether a field was quoted, so null and the empty string could not both survive
an export, and it accepts a missing closing quote by reading the rest of the file into one field. The own
tokenizer is 150 lines on `memchr`, takes about 4% of a load, and is tested against that crate's writer.

Two misreads needed a table of only strings: a header that `cat` repeats after a byte-order mark became a row, and in a
file whose first line ends with a carriage return alone, a later line feed became part of a key. Both are now refused.

Of 133 variants of a CSV and a JSON Lines sample as people and spreadsheets save them, none crashed. Three
gave another result without a message. A totals row is a valid row, and a no-break space is valid text. A
file that quotes every field turns null into the empty string, so `--null-value ''` now covers it. An empty
`.jsonl` file loaded as zero rows, which with `--mode replace` would let a failed export empty a table; it
now needs `--format jsonl`.

Escaping spreadsheet formulas by default was rejected: the load could not tell an escape from data such as
the literal `'-'`, which code graphs contain. It was an option, until a form that a load recognizes
became the default ([csv-formulas.md](csv-formulas.md)).
