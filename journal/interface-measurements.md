# Measurements of single interfaces

These figures were in the manual until 0.3.0. All come from machines that other work kept busy, and most from earlier builds, so they
show orders of magnitude. [Performance](../docs/performance.md) has the figures of a quiet machine.

## Loads

A release build without LTO loads 1 M nodes and 8 M edges, whose targets follow a power law, from CSV into a directory.
The three runs of each system alternated on the same cores of a 32-core AMD EPYC virtual machine, which other work kept at a load of 80 to 105.
`python scripts/compare_kuzu.py --import-only --threads N` runs these steps, and `--integer-keys` changes the keys.

| Keys | Cores | `zograph load`, s | Kuzu 0.11.3 `COPY`, s | Times Kuzu's rate |
|---|--:|--:|--:|--:|
| 90-byte strings | 16 | 3.7, 3.3, 3.6 | 7.1, 10.3, 10.2 | 1.9, 3.1, 2.8 |
| 90-byte strings | 4 | 8.1, 9.9, 9.4 | 21.8, 12.7, 15.6 | 2.7, 1.3, 1.7 |
| Integers | 16 | 1.8, 1.7, 1.7 | 2.5, 3.0, 3.5 | 1.4, 1.8, 2.1 |
| Integers | 4 | 3.8, 3.8, 3.3 | 5.3, 6.3, 5.6 | 1.4, 1.7, 1.7 |

Peak memory of the process with `--threads 32` and as many load threads as the limit allows, into a directory:

| `--memory-mib` | 1,024 | 256 |
|---|--:|--:|
| 1.9 M rows in 2 tables, 0.3 GB of CSV | 344 MiB | 136 MiB |
| 9.6 M rows in 70 tables, 1.5 GB | 475 MiB | 205 MiB |
| The same rows over themselves, with 3 indexes | 636 MiB | 225 MiB |
| 200,000 rows of 4 KB that do not compress, 0.8 GB | 447 MiB | 171 MiB |

A lower limit shrinks the buffers further, but not the rest of the process: at 128, these loads took 95 to 155 MiB.
A server with 32 threads and default settings peaked at 241 MiB during the first of those loads, with an index. It
peaked at 684 MiB when it ran the first and the third at once, after queries had filled its block cache.

Peak memory with `--load-threads 20` and the default limit, in a development build:

| Input | Size | Result | Peak |
|---|--:|---|--:|
| DuckDB's defaults, 500,000 values of 1 KB | 504 MB | Loaded | 420 MiB |
| pyarrow's defaults, 2,048 values of 200 KB | 410 MB | Loaded | 493 MiB |
| 8 row groups, each with a dictionary of 100 MB | 137 KB | Loaded | 593 MiB |
| A dictionary value of 1 MB in 2,048 rows | 6 KB | Loaded | 294 MiB |
| A page of 1 GiB; a list of 100 M elements; a list that repeats 1 MB 1,500 times | 0.5 to 51 KB | Refused in 0.1 s | 36 to 45 MiB |
| gzip of 40 records, each a list of 4 M integers | 320 KB | Refused in 0.6 s | 402 MiB |

Exporting 20 M rows to Parquet takes one thread per table: 20.4 s and 199 MiB, at a load average of 50 to 80.

## Queries from a key

The figures are of a build in which a query of a stated version did not read the head first, which now adds one get to each.

```sh
pip install kuzu && cargo build --release && python scripts/compare_kuzu.py --threads 16
```

The script gives both systems 1 M nodes and 8 M edges, and compares every answer. These are the medians of 300 warm
queries from Python, as the range of nine alternating runs. zograph answers over HTTP at a stated version, to a
minimal socket client; Kuzu 0.11.3 is embedded. Both had the same 16 cores of a 32-core AMD EPYC virtual machine, whose
other cores were busy.

| Query | zograph | Kuzu | Ratio |
|---|--:|--:|--:|
| Point | 0.11 to 0.21 ms | 0.36 to 0.67 ms | 0.20 to 0.44 |
| 1 hop | 0.16 to 0.25 ms | 3.0 to 5.6 ms | 0.03 to 0.06 |
| 2 hops, distinct | 0.34 to 0.66 ms | 12.5 to 16.5 ms | 0.02 to 0.05 |

On 8 cores, the point ratio of one of three runs was 0.56.

[analytics.md](../docs/analytics.md) compares scans, aggregations and joins.

## Streams

```sh
python clients/python/benchmarks/measure_results.py target/release/zograph 1000000 read
```

Rows of four columns, from a server with 4 threads and a directory store in memory. The times are the range of three runs, from a
build without LTO on a 32-core virtual machine that other work kept at a load of 80 to 100.

| Interface | 10 rows | 1 M rows |
|---|--:|--:|
| HTTP, either format | 2 to 5 ms | 0.8 to 0.9 s |
| Command line, JSON or Arrow; a table | 8 to 16 ms; 13 to 23 ms | 0.8 to 0.9 s; 1.4 to 1.8 s |
| `query_arrow` | 2 to 5 ms | 0.8 to 1.0 s |
| `iterate_query`; `query().rows` | 2 to 3 ms | 1.2 to 1.4 s; 1.7 to 1.9 s |
| `read_arrow` | | 0.5 s |

## Large updates

A job uses one core. On the machine of the [stream figures](#streams), `measure_results.py target/release/zograph 1000000 'write T'` takes 1.8 to 2.3 s
to delete 1 M rows without edges or indexes, 3.4 to 3.7 s for the same in 100 commits, and 3.7 to 4.5 s for a `SET`. `DETACH DELETE` takes about
50 µs for a node with two edges and an index.

## Backups

Between two emulators with the `s3` profile, with a dev build, on a 32-core machine that other work kept at a load of 45.
The source is `zograph-bench import --scale 0.02`: 19 M rows, and 1.45 GB in 950 objects.

| `zograph backup` | Time | CPU | Peak memory |
|---|---|---|---|
| First backup, three runs | 3.7, 4.0 and 4.4 s: 330 to 400 MB/s | 3 s | 861 MiB |
| With `--buffer-mib 64` | 9.8 s | 3 s | 197 MiB |
| After one commit, three runs: at most 20 objects and 39 KB | 1.9, 2.2 and 2.4 s | 0.2 s | 46 MiB |

## SCIP indexes

| Index | Size | Files | Symbols | Definitions | References | Local occurrences, left out |
|---|--:|--:|--:|--:|--:|--:|
| Django 5.2, `scip-python` | 23 MB | 883 | 42,654 | 40,512 | 116,805 | 55,116 |
| regex-automata, `rust-analyzer` | 5.5 MB | 91 | 4,131 | 3,545 | 20,277 | 21,651 |

For both, an export of `Defines` and `References` equals the index's own occurrences, read by an independent
decoder, in file, symbol, range and roles. Importing Django 5.2.1 over
5.2 changes 17 files, writes 5,105 of about 290,000 rows and
deletes 17, and the result again equals its index.

On Django 5.2 (42,654 symbols, 116,805 references), warm and over HTTP on a busy 32-core AMD EPYC, the median of the
[code queries](../docs/code-queries.md) for random arguments is 1.6 ms for a definition, 2.9 ms for an outline and 0.2 to 0.6 ms for the other lookups. The
dependents of a package take about 0.5 s, since they read every reference to it.

The [example indexer](../docs/indexer.md) ran on Django 4.2 and 5.2, with 10 kills each of servers and of indexers. Its graph equalled a fresh
import: 883 files, 9,266 definitions and 25,235 calls.

```sh
for version in 4.2 5.2; do pip install --no-deps --no-compile --target django-$version django==$version; done
ZOGRAPH_INDEXER_RELEASES=django-4.2:django-5.2 pytest -s clients/python/tests/test_indexer_example.py
```

## The emulator

```sh
zograph emulator --listen 127.0.0.1:9000 &
cargo run --release -p zograph-emulator --example calibrate -- http://127.0.0.1:9000 --duration-s 15
```

This sends 20,000 requests/s open-loop (60% GET and 35% PUT of 1 KiB, 5% LIST) and verifies every
response. It fails if a percentile is over 6% below the profile, or over 6% plus 2 ms above it; the
tolerance assumes about 20,000 samples per operation.

Three runs in memory on a 32-core AMD EPYC virtual machine that was also compiling, with both
processes at `nice -n -10`:

| Operation | Profile p50/p99, ms | Measured p50 | Measured p99 |
|---|---|---|---|
| PUT | 50/200 | 52.1 to 52.7 | 202 to 205 |
| GET | 20/100 | 22.3 to 22.7 | 102 to 103 |
| LIST | 40/200 | 42.4 to 42.8 | 195 to 204 |

With `--profile s3-measured --duration-s 20`, one run each of the dev build on the same machine under other load:

| Options | Operation | Profile p50/p99, ms | Measured |
|---|---|---|---|
| `--requests-per-second 3000` | PUT | 49/100 | 50.4/102.7 |
| | GET | 23/100 | 24.4/100.7 |
| | LIST | 40/200 | 41.5/207.4 |
| The same, `--first-reads` | GET | 56/243 | 58.0/246.6 |
| `--requests-per-second 1000 --object-bytes 131072 --object-count 1000` | PUT | 64/154 | 65.6/156.6 |
| `--requests-per-second 200 --object-bytes 1000000 --object-count 1000` | PUT | 150/361 | 153/330 |

The last two runs have too few samples for the tolerance, and exit with an error.

| Resource | Measured on the same machine |
|---|---|
| CPU | 100 to 135 µs per request: leave it three cores at 20,000 requests/s. At normal priority on the busy machine, two of three runs failed (GET p99 up to 164 ms) |
| Timer rounding | 1 to 2 ms per request, which matters for `s3-express`: GET measured 4.3/12.8 ms against 3/9 |
| Memory | 2.7 GiB for 2 million objects of 1 KiB |
| `--data-dir` | 4,000 to 6,300 PUT/s of 1 KiB and about 1.1 ms of CPU each, so it cannot follow the load above: requests queue until descriptors run out, then get 500. 820 MB/s with objects of 4 MiB. The largest run stored 4 GiB |
