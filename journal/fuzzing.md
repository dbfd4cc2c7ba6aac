# Fuzzing the decoders

## Problem

Checksums stop accidental damage, so random mutations never reach the code behind them. That code still sees
the bytes of a faulty writer, and any client can compute a cursor's checksum. It must not panic, loop or
allocate without bound.

## Method

The tests in `crates/zograph/tests/format` mutate the bytes of a small database that has every kind of object.
They then use it through the public API: all reads, all writes, verification, compaction and collection.

| Input | Without a matching checksum | With one |
|---|---|---|
| Heads, intents, checkpoints, fragments, manifests | An error or the recorded answer | No panic |
| Records inside an intent; rows, schemas and lineages | | No panic |
| Peer requests and responses between two nodes | Every answer is unchanged | No panic |
| Payloads; requests submitted through the store | | No panic |
| Cursors | Refused | No panic |

A case also fails if it holds more than 128 MiB or does not end. Besides bit flips and truncation, the mutations
replace a byte by a huge varint, and repeat a few bytes 131,072 times to nest a recursive type.

Coverage-guided fuzzing of each decoder alone was the other option. It was not built, because the toolchain's
stable compiler runs these tests in CI as they are. It would also have missed most of the findings below, which
are in the code that uses a decoded value.

## Findings

| Input | Effect | Fix |
|---|---|---|
| A damaged intent or checkpoint, with no matching checksum needed | If the new committer failed to load before the request reached it, the request claimed the role again at once, without end on a paused clock | After three vacancies, a request waits and loads the state itself, which reports the damage |
| A head whose position is below its checkpoint's | A write never ended | A head's positions are checked when it is decoded |
| A lineage that does not cover its own version | The search for merge bases grew without end | `damaged` |
| A Zstandard header that declares 1 GiB | 1 GiB reserved for a frame of a few bytes | Bounded by the format's largest ratio |
| Counts and versions near 2^64 | Overflow in five sums and differences, a panic in a debug build | Counters are refused from 2^48 when they are decoded; two differences saturate |

Writing the cursor test showed one more fault. The cursors of diffs and logs name branches, and only the
request's branch was authorized, so a computed cursor could read any branch.

The first fix of the committer loop added a delay between attempts. The fuzzer still hung, because the loop was
one level lower, where the role is claimed. The first fix of the overflows made single sums saturate, and a longer
run found another; bounding the decoded values covers all sums at once.

## Runs

`ZOGRAPH_FUZZ_FACTOR=50 cargo test -p zograph --test format` runs 50 times the default cases, and
`ZOGRAPH_FUZZ_SEED` repeats a reported seed.
After the last fix, that run of 143,000 cases passed, 100,000 of them on fragments, and so did 300 cases of
submitted requests.

## The second pass

A list of every decoder showed these without a test. The forwarded read was among them, because the peer cases
called `read`, which never forwards.

| Input | Test | Requirement |
|---|---|---|
| Forwarded reads, while the committer loses its peers and resigns | `format/peers.rs` | Every read lies between the acknowledged and the sent increments |
| Rows of the system trees; foreign object keys | `format/damage.rs` | No panic; after a collection, every answer is unchanged |
| Job IDs; the JSON of requests, with query text and parameter types | `format/messages.rs` | No other job; no panic |
| CSV, JSON Lines, Parquet, SCIP; gzip and zstd | `format/inputs.rs` | An error or well-typed rows; an error or the right rows |
| The token list | `token_storage.rs` of `zograph-server` | `damaged`; with a checksum, no panic and no unknown secret admitted |
| S3's listings and delete results | `s3.rs` of `zograph-store` | A truncated one is an error |
| A load's temporary files | `load/sort/tests.rs` | An error |

Peer frames and the disk cache already had tests in their own crates.

| Finding | Fix |
|---|---|
| The Parquet library reserved 1 to 8 GiB for a page header of a 2 KB file, in 14 of 100,000 cases | The reader checks each header's sizes against the footer before the library sees it |
| A fork's commit count overflowed, in 1 of 750 cases of payloads | Bounded when it is decoded, like the other counters |
| A log entry with a later version than its key made a row's history loop, in 1 of 5,000 cases | An entry of another version is `damaged` |
| Found by reading: a recreated token list could repeat the cached revision; Parquet page checksums were not verified | The list is compared whole; the library's `crc` feature |

After these fixes, 500,000 cases of load inputs passed, and so did 157,000 of the other tests in `format`, 25,000 of the
token list and 10,000 of S3's documents.

The first version of the header check recognized a dictionary by its field tag, which a version 2 data page with a
checksum also has. Loading pyarrow's files in 20 combinations of codec, page version and checksum showed that.

That check did not bound a file that was built to expand: its footer can agree with its pages, and counts inside a page
were left to the library. `load-decoding.md` describes what replaced it.
