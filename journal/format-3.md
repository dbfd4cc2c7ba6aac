# Format 3: tagged fields, and heads in several prefixes

**Problem.** Postcard stores fields by order, so no head, record or run could gain a field. Release 0.2.0 worked around that with seven kinds of side
object and with trailing fields that a decoder finds by failing first. Resumable jobs, search indexes and new column types all need new fields. Separately,
all heads shared the prefix `heads/`, so 7,000 reads a second on forks used up the store's limit for `main`.

## Encoding

| Option | Result |
|---|---|
| Derive `prost` on the types that the code uses | Rejected without a trial: they have `Arc`, arrays and enums with fields, and need checks after decoding |
| Separate messages with conversions (`Tagged`) | Chosen. It is the most code, but every check is in one place and the stored layout cannot change by accident |
| Keep the `serde` derives as the decoders of formats 1 and 2 | Rejected: runs also travel between peers in postcard, so the first new field would need `serde(skip)` and be lost on the way. `legacy.rs` has frozen copies instead |
| Give every object the envelope version 3 | Rejected after reading the callers: the digest of a token request and `last-backup` hash whole envelopes, so replays would have failed. Postcard objects keep version 2 |

Segments were not on the first list, but they hold runs, so they are tagged too. Other system rows stay postcard; their enums can gain variants under a feature.

Time for each record in ns, in a standalone program with the same fields and libraries, medians of 301 alternating rounds on a busy machine. A small
record has 142 bytes in one tree, and a large one 924 in seven.

| Encoder | Small, alone | Large, alone | Small, with Zstandard | Large, with Zstandard |
|---|--:|--:|--:|--:|
| Postcard, batches of 500 | 75 | 275 | 495 | 3,189 |
| Derived `prost` messages | 272 | 707 | 692 | 3,960 |
| The same, with one reused Zstandard context | | | 702 | 3,970 |
| Fields written directly | 79 | 347 | 491 | 3,221 |

I had guessed that the derived encoder would win by allocating once. It loses, because its messages own their strings and buffers. So `record_encoder.rs`
writes the fields of every commit directly, and a test compares it with the derived one. Decoding takes 433 and 853 ns against 451 and 769. Compressed
sizes differ by at most 3%. In batches of 20, a reused context saved 0.45 to 0.6 µs a record, which is not worth a context for each thread.

## Unknown fields

An older server that rewrites a head can keep unknown fields or drop them. Keeping them looks safer and is worse: the server does not maintain them, so a newer one
would find a stale value that it cannot tell from a current one. It can always tell an absent one. So they are dropped, and a field that must not be dropped needs a required feature.

One list serves readers and writers. Separate lists, as Delta Lake has, would let an old server read a branch with a search index. But a fork or merge copies runs, so
nearly every reader is also a writer of some branch, and each of them would need the check. The head must list the feature too: otherwise an old server would win the
committer role and then fail to load the branch. Only the refusal exists so far, since that is what must be in the first release. The first feature must add the field to
the messages that it writes, keep it in `LogState`, and pass it on in forks and merges.

## The upgrade

- `heads/X/NAME` would collide in a directory with the old head of a branch named `X`, so the new keys have prefixes of their own. Inboxes were already under the name's hash.
- `main` stays sealed until the end. The alternative was to upgrade late heads when they are read, as the upgrade from format 1 did. With two keys for one name, an old
  and a new server could then each create a head, unless every fork first put a seal.
- A vacant head keeps its sequence and epoch. With a new random epoch, an upgraded source would no longer continue its upgraded backup.
- A seal is emptied once its head has moved. Otherwise a repeated upgrade would replace a lost head by one from before all later commits.
- The upgrade from format 1 first wrote a vacant head in the old format, so that waiting old servers failed at once instead of after 22 s. That needs the old encoders, and is gone.

Beside two servers of 0.2.0 on the emulator's `s3` profile, with 8 writers on `main` and 4 chains of forks, one upgrade was killed and two more ran at once. They
took 12.5 s together for 111 branches. All 988 acknowledged writes were there, none was acknowledged afterwards, and the next backup continued the one of 0.2.0.

## Faults of the first version

A model tester found these with separate processes of both releases.

| Fault | Cause | Fix |
|---|---|---|
| After old objects were copied over an upgraded store and used, the next upgrade lost a fork's commits | It took any head at the new key for the work of a concurrent upgrade, and emptied the seal | It compares the histories, keeps the later head, and stops with `main` sealed if they diverge |
| An old status call, delayed across the upgrade, answered `not_committed` for a fork that a new server had committed | A status call creates a head without a pin, so the sealed `main` did not cover it. I had judged that too rare to pay for | In an upgraded database, a name's first head is preceded by a seal after all: one get and one put, beside a listing |
| A repeated upgrade undid the giving up of a lost head | It wrote the marker again | It writes such markers only before the database is opened |
