# The memory of decoding

## Problem

A load sized its chunks by the bytes of the input, and left Parquet to the library. Reading the source of `parquet` 60
showed what it trusts. A file was generated for each point, and loaded with 20 threads and a limit of 1,024 MiB. "Before"
is a release build and "after" a development build, on 4 cores, one run each.

| What the library or the reader did | File | Before, MiB | After, MiB |
|---|--:|--:|--:|
| Allocates a page's declared size; the footer can agree | 51 KB | 2,085 | 37, refused |
| Reads gzip, Brotli and LZ4 frames to their end, whatever the declared size | 1 MB | 1,123 | 38, refused |
| Copies a dictionary value of 1 MB for each of 1,024 rows | 6 KB | 1,077 | 294 |
| The same with the prefixes of `DELTA_BYTE_ARRAY` | 2 KB | 1,078 | 265 |
| Decodes a row whole: 100 M list elements | 492 B | 3,767 | 36, refused |
| A list that repeats a value of 1 MB 1,500 times | 543 B | 5,767 | 45, refused |
| Recurses over a schema of 200,000 levels | 1.6 MB | Stack overflow | 35, refused |
| Copies a group's name of 200 KB into the paths of 10,000 columns | 280 KB | 1,991 | 35, refused |
| Every thread holds a dictionary of 100 MB | 137 KB | 1,487 | 593 |
| Every thread parses a JSON line of 8 MB into 4 M values | 320 KB | 791 | 402 |
| DuckDB's defaults, values of 1 KB | 504 MB | 722 | 420 |
| pyarrow's defaults, values of 200 KB | 410 MB | 685 | 493 |

It also allocates as many lengths as a delta-encoded page declares, and a fixed-size value for every null. The Arrow
schema in a footer is a FlatBuffer, whose fields can share one long name. No other Arrow IPC is parsed.

## Options

| Option | Verdict |
|---|---|
| A small fixed limit on a page | DuckDB writes pages of 100 MiB, and pyarrow puts 1,024 values of any size in one. It would not bound threads or columns either |
| Check sizes in the footer and the headers only | A file states both, and the counts that expand most are inside the pages |
| Batches of one row | Bounds neither pages nor lists, and costs a batch's overhead for each row. Not built |
| Reserve a row group's size from the footer | Serializes ordinary files, whose row groups are far larger than their pages. Not built |
| Supply the pages to the library, and charge each one first | Chosen |

The library is told that the columns are uncompressed, so it still parses the headers and verifies the checksums. Strings are
read as views, so a repeated dictionary value costs 16 bytes. When rows turn out to be large or memory is short, the row
group starts again with smaller batches or a larger reservation. Waiting while holding pages could deadlock.

The first limit was half of the memory. It refused pyarrow's file above, which needs a dictionary, a compressed page and an
uncompressed page of 205 MB each, and which had loaded within the limit before. So one thread alone may take three quarters,
and several take half together.

42 files of one table, from pyarrow 27, pandas, Polars 2.2, DuckDB 2.0 and Spark 4.3 in their codecs, page versions and
encodings, load to the same rows. Spark's two with `lz4` had been refused: Hadoop puts several blocks in a frame, and the
library expects one.

Ordinary files cost about the same. CPU seconds for a load of 4 M rows, in three alternating runs of development builds:

| File | Before | After |
|---|--:|--:|
| pyarrow's defaults | 8.7, 9.0, 8.8 | 9.1, 8.6, 9.8 |
| DuckDB, version 2 with zstd | 9.9, 9.2, 9.7 | 10.1, 9.6, 10.5 |

## Not bounded by this

- A footer is limited for each file, and not charged to the pool: a reader that holds memory while it waits for the threads
  could deadlock with them. A footer of 24 MiB of empty properties took 442 MiB. The same held for zstd windows;
  [bug-footers-and-windows-outside-budget.md](bug-footers-and-windows-outside-budget.md) has the fix.
- The later phases take more than their share for very wide rows: 2,048 rows of 1 MB from JSON Lines took 483 MiB with a
  limit of 256, in the earlier build, and 578 MiB with the default.
