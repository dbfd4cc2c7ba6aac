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

The header of peer frames has its own test of every flipped bit, in `zograph-server`. Not fuzzed: the token list,
which is a plain map in the same envelope, and the parsers of load inputs.
