# The emulator

## Problem

Every latency target is stated against an emulated S3, and every safety test depends on its
conditional puts. An emulator that is faster than its profile fakes a gain; one that saturates hides
the system behind its own queue. It has to serve 20,000 requests/s.

All figures come from a 32-core virtual machine that was compiling at the same time (load average 14
to 85), so they are noisy. CPU times are the more reliable ones.

## Protocol layer

| Option | Result |
|---|---|
| MinIO behind a delaying proxy | Not built. An earlier measurement saturated near 1,750 PUT/s, and it accepts `If-Match` on a missing key |
| `s3s-fs` | Not built: it checks a condition and writes without a lock |
| `s3s` with our own backend | Chosen. 100 to 135 µs of CPU per request, end to end |
| Our own XML and routing | Not built. In a profile, 42% of the time was in the kernel and 49% in the whole binary, so removing `s3s` could not even halve the cost |

`s3s` cannot accept any credentials: with no authentication provider it answers 501 to a signed
request, and with one it needs the secret key. The emulator therefore removes the signature first.
`s3s` decodes `aws-chunked` bodies only during signature verification, so the emulator decodes them itself.

## Never kinder than the profile

- Each request runs in its own task, started before its body is read. The HTTP library drops a
  handler when its client disconnects, which would have made abandoned puts vanish; on S3 they can land.
- Hashing and the disk write happen before the scheduled effect and outside all locks. Only the
  condition check, the rename and the directory sync hold the key's lock.
- Limits use a sliding window. A token bucket with one second of burst admits twice the limit in its
  first second.
- Where the stores' behaviour is unclear, the stricter reading applies: rejected conditional puts
  and each key of a batch delete count against the limits.
- Timers round up to 1 ms. Subtracting the mean error would make some requests faster than drawn, so
  it stays: 1 to 2 ms per request, and `s3-express` fails the calibration (GET p99 12.8 ms against 9).

## A slow first second

The first calibration failed with GET p99 at 156 ms against 100, yet only 0.3% of responses were
overdue inside the emulator. The first guess was too many worker threads, because runs with 4 and 8
passed. That was wrong: a run with 32 passed too. Mean latency by second showed that the whole excess
was in the first second, while connections were being opened.

The second guess was the file descriptor table, which Linux doubles on demand. Growing it before the
load confirmed that. Mean latency of the first second in ms (40 is correct), alternating runs:

| Table grown in advance | Four runs |
|---|---|
| Neither process | 73, 180, 44, 94 |
| Emulator only | 74, 45, 49, 91 |
| Emulator and client | 40, 40, 39, 40 |

Both now call `reserve_file_descriptors`.

Contention for CPU remains. At normal priority beside compilers, GET p99 was 164, 116 and 103 ms, with
5%, 6% and 0.2% of responses overdue. With 2 million objects it was 147 ms, with 6% overdue; that run was
not repeated on an idle machine. At `nice -n -10` it was 103, 102 and 103 ms. `overdue_response_count`
lets a benchmark detect the bad case. At 80,000 requests/s the load generator ran out of its 20,000
descriptors, so the ceiling is unknown; without latency the emulator took 28,000 to 73,000 PUT/s.

## Disk layout

One file per object, with its description in a footer, needs no log, compaction or recovery beyond
reading the footers (0.55 s for 100,000 objects in the page cache). A log with group commit would take
small puts faster, but the disk mode exists for large data sets, and was not worth a second storage engine.

The first layout had one directory per bucket, so that a batch delete needed one sync. Concurrent puts
then contended for that directory. 15,000 puts of 1 KiB from 256 writers, alternating runs:

| Layout | PUT/s | CPU seconds |
|---|---|---|
| One directory (commit "Add the S3 emulator and the round-robin proxy") | 1,751, 1,878, 1,987 | 56, 55, 76 |
| 64 directories (chosen) | 3,976, 5,418, 6,334 | 19, 16, 16 |

The cost is up to 64 syncs for a batch delete.

## Checks with other clients

- boto3 1.45: unusual keys, both listing versions, ranges, checksums, `aws-chunked` with a trailer,
  multipart, copy, presigned URLs and batch delete.
- 200 races of 32 conditional puts each had exactly one winner, whose body was the one stored.
- One 30 s run each of three other systems, 10 rows per commit, `s3` profile. None lost a row. The
  last column is an earlier run on MinIO behind a proxy with the same latencies.

| System | Commits/s | p99 | Failed or over 30 s | Commits/s on MinIO |
|---|--:|--:|--:|--:|
| Delta (deltalake 1.8), 64 processes | 6.3 | 8.4 s | 53% | 6.2 |
| Lance (pylance 15), 64 processes | 5.0 | 28.7 s | 23% | 4.8 |
| SlateDB 0.17, 64 tasks in one process | 445 | 305 ms | 0% | 450 |

## The profile `s3-measured`

`s3` flatters: its puts take effect at a uniformly random moment, a first read is as fast as a repeated
one, and 1 MB adds 11 ms. It stays unchanged so that old figures remain comparable. The new profile's
figures are second-hand, from the project's workload notes, which cite `sirupsen/napkin-math` and pull
request 3446 of `smithy-lang/smithy-rs`. S3 itself was not available.

| Choice | Reason |
|---|---|
| 64/154 ms at 128 KiB, although the other source has a mean of 76 ms at 64 KB | Percentiles were preferred to a mean. The profile gives about 59 ms there, so it may be too fast |
| A read is "first" per version and `Range` header, until one such read has taken effect | Each new head is then read cold, as is each block. Tracking whole objects would have made all but one block of a fragment warm |
| Read tails of 4.35 times the median | None is published. It keeps the 100 ms of `s3` for repeated reads |
| The first put to take effect wins, and overlapping losers get 409 half of the time | AWS says that the first to finish wins. A mock in which the later put always fails is harsher on hedges, and was not built |
| 15 ms for a new connection | A guess at DNS, TCP and TLS within a region |

## Directory buckets

The rules follow the bucket's name and not the profile, as at AWS. So `s3://zograph` keeps working under
`s3-express`, and tests get the rules without latency. Listings are in the order of a hash: shuffling
only within a page would let a client pass that takes the first page for the smallest keys.
