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

## What is left

The profile is now flat: the sort 14%, `memmove` 13%, LZ4 8%, reading segments 7%, key comparisons and the
heap 8%, zstd 6%. A merge of 135 segments holds 4 MiB of blocks, again more than L2. Smaller blocks, a loser
tree with cached prefixes and reused buffers are untried. So is a measurement on an idle machine: 30 s of
CPU on 16 cores bounds the load at about 4.8 M rows/s, and the best run here reached 2.0 M.

## The CSV tokenizer

The `csv` crate does not say whether a field was quoted, so null and the empty string could not both survive
an export, and it accepts a missing closing quote by reading the rest of the file into one field. The own
tokenizer is 150 lines on `memchr`, takes about 4% of a load, and is tested against that crate's writer.

Of 133 variants of a CSV and a JSON Lines sample as people and spreadsheets save them, none crashed. Three
gave another result without a message. A totals row is a valid row, and a no-break space is valid text. A
file that quotes every field turns null into the empty string, so `--null-value ''` now covers it. An empty
`.jsonl` file loaded as zero rows, which with `--mode replace` would let a failed export empty a table; it
now needs `--format jsonl`.

Escaping spreadsheet formulas by default was rejected: the load could not tell an escape from data such as
the literal `'-'`, which code graphs contain. It is an option, and an export without it warns.
