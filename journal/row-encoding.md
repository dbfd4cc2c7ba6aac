# Keys, rows and schema IDs

## Problem

The layers below the graph store only ordered maps of bytes. The encoding above them must:

- let a schema change rewrite no row, because a table can have 266 million;
- let two branches add the same table or column and still merge, repeatedly;
- cost little in the committer, which is to evaluate up to 50,000 small commits a second.

## Keys

A key is the concatenation of self-delimiting, order-preserving values. An edge key is therefore the key of
one node followed by the key of the other. The endpoint check and the key of the reverse direction are
slices of it, and nothing is decoded. Strings end in a zero byte, with the bytes 0 and 1 escaped. A length
prefix would have broken the order, and with it prefix search.

The reverse tree holds a full copy of each edge's columns. A reference to the primary row would be smaller,
but a page of 100 incoming edges would then cost up to 100 more cold reads.

## Rows and IDs

These options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Positional fields, and a schema version in each row | Two branches give one version number to different schemas, and a branch that adopts files must keep every schema of their history |
| Fields tagged by a counter | Two branches give the next number to different columns, so a merge must rewrite one side's rows |
| Fields tagged by a random ID | The same column added on both sides has two IDs. The next merge sees one dropped and one added, unless aliases are kept forever |
| **Fields tagged by a hash of the name and type** | Chosen. Equal additions agree with no mapping, and a rename keeps the ID |

The tag takes 4 bytes where a counter would take 1. Table and index IDs are hashes too.

The hash has one trap: a column that is dropped and added again would get its old ID, and its old values.
Each table therefore lists its dropped IDs, and the hash is repeated with the next seed. A merge or revert
that brings a dropped ID back rewrites the table. A property test that reverts random schema changes in
reverse order found that this list made an unchanged table look changed; comparisons now ignore it.

A column without `nullable` is required. An omitted value is then an error instead of a silent null, and
the API's example marks its optional column explicitly.

## Cost of a small commit

The receiving server parses the JSON, sorts each row's fields and encodes the mutations with postcard. The
digest is the BLAKE3 hash of that payload, so no canonical JSON is ever built. The decoded schema is cached
by a hash that is stored in front of it, so no cache entry can be stale.

`cargo run --release -p zograph --example commit_cost`: 10 rows in 3 of 70 tables, keys of about 100 bytes,
cached rows, one core. The JSON has 2,323 bytes and the payload 1,846. These are the medians of three runs on
a 32-core AMD EPYC machine with a load average of 43, so they are noisy.

| Stage | µs per commit |
|---|--:|
| Parse the JSON | 6.5, 6.6, 8.1 |
| Encode and digest | 4.2, 4.3, 4.8 |
| Evaluate, with the endpoint checks | 13.4, 13.8, 18.3 |

At 50,000 commits a second, evaluation takes 0.7 to 0.9 cores. A payload decoder that borrows its strings
would save allocations, but was not built: evaluation runs on all cores, and was under its goal of 20 µs.

## Cold keys

Mutations apply in order, so 2,000 cold keys could cost 2,000 round trips. A prefetch before every commit
would double the lookups of the usual, cached case. Instead the evaluation runs beside a prefetch that is
polled only once the evaluation has to wait. In simulated time, a commit that reads 40 cold files takes at
most 3 round trips, and blind upserts take none; a test holds both.
