# Exact outcomes on S3 and in a directory

## Problem

The commit protocol must know whether a conditional put was applied, was rejected, or is unknown.
Garbage collection must never mistake a failed read for a missing object or an empty listing.

Timings are from a shared 32-core machine at a load average near 30, so they are noisy. They come
from `crates/zograph-store/examples/measure_requests.rs`, release build, one async thread, 1 KiB objects.

## S3

We read the source of `object_store` 0.14.3. Setting `max_retries` to 0 is not enough:

| In `object_store` | Consequence | Our handling |
|---|---|---|
| On a create, 409 and 412 are both `AlreadyExists` | A put with no winner looks rejected | 409 is `Unknown` |
| Every 404 is `NotFound`, or `Precondition` on an update | A missing bucket or a proxy error looks like a missing key | The code must be `NoSuchKey` |
| Its HTTP client keeps reqwest's redirect policy | One call can send several requests | No redirects |
| Every field of a listing is optional, and `IsTruncated` is not read | An error document with status 200 is an empty listing | Root element and token are checked |
| Without keys it uses a metadata service | Start-up contacts an address that the user never named | Needs `--instance-credentials` |
| `from_env` applies variables in environment order | `AWS_DEFAULT_REGION` can override `AWS_REGION` | Sorted order |

We could have matched error text or written our own S3 client. We instead replaced only the HTTP
client beneath `object_store`, and kept its signing, credential providers and XML parsing. One cost:
the fallback to version 1 of the instance metadata protocol, which needs to see a 403, does not work.

A second reading, against the same source and S3's documentation of conditional writes and of
missing keys, found no wrong outcome of a put, a get or a listing. It found these mismatches, each now
a test against a scripted server. None was observed on S3 itself, which was not available.

| Mismatch | Fix |
|---|---|
| The replaced HTTP client also dropped `object_store`'s refusal of plain HTTP, so `AWS_ALLOW_HTTP` had no effect, and a web identity token could go to an `http://` STS endpoint | Both are checked at start-up; loopback needs no variable |
| Throttling by KMS or STS (400) and a stale signature (403) were permanent errors | Retried |
| 501 and a batch delete's `AccessDenied` for one key were retried as outages | Configuration errors |
| `object_store` panics if a batch delete's error names a key that was not sent | The response is checked first |
| `object_store` accepts 304 for a false `If-None-Match`; we called it `Unknown` | `Rejected` |
| Without `s3:ListBucket`, a missing key is a bare 403 | The error names the permission |

One remains: `object_store` fails a whole listing page that holds a key with `//` or a control character.
zograph writes no such key, and the error names it, but collection stops until it is removed.

A request costs 46 µs of CPU (three runs of 100,000 against the emulator without latency: 4.56 to
4.65 s), or about 20,000 requests a second on one core.

MinIO 2025-01-20 closes the connection after a 412 without a `Connection: close` header. A request
that takes that connection first fails unread. Our contract test assumed that a single request to a
healthy server succeeds, and failed on this once; a raw socket confirmed the cause. Such a swap is
correctly `Unknown`, so the test now resends it, and still fails if the first copy was applied.

Directory buckets (S3 Express One Zone) are refused, because paging by key needs sorted listings.

## Directory

`rename` replaces a file atomically but has no condition. The options:

| Option | Why not |
|---|---|
| `flock` around compare and rename | A paused holder blocks the key for as long as it is paused |
| A lock that expires | The old holder can resume and overwrite the new one's commit |
| Numbered files created with `link` | A stale writer can reuse a number after cleanup |
| **Revocable claims** | Chosen |

Only the last was built. A writer synchronizes its new file and moves it into `@claims/`. It then
deletes all other claims on that key, compares the current content, and renames its claim onto the
key. A writer that was overtaken finds its file gone, so its rename fails, however late it runs.
`src/directory/claim.rs` has the argument. Competing writers back off at random.

The test runs six processes against one key, pausing all of them and killing one in each of 40
rounds. No acknowledged swap is lost. With revocation disabled, the same test lost 825.

A rename is visible before its directory is synchronized, so a whole-object get synchronizes the
directory too. Otherwise a reader could report a commit that a power failure then undoes. Power
failure itself was not tested. On ext4 a put took 0.9 ms at the median and a get 0.2 ms; 32
concurrent puts reached 1,700 a second. Network file systems were not tested.

## Start-up probe and clock

`Store::open` writes one object under `probes/`. It then reads it and sends two conditional puts
that must be rejected, all at once. The read gives the first sample of the store's clock. The object
is deleted in the background, and one start-up in 16 deletes probes older than an hour.

A shared probe key would save one round trip, but 400 processes would queue on it where a key
accepts one write a second. The probe does not check that a true condition is accepted: a store
with that fault stops commits but loses none.

| Emulator profile | Time to open |
|---|---|
| `s3`, 400 processes launched together, three runs | p50 139 to 208 ms; slowest 375 ms |
| `one-write-per-second`, one process, three runs | 2.2 to 2.8 s, since the three puts share a key |

`Last-Modified` is truncated to a second, so a sample is a lower bound of the store's time. Expiry
that is judged by it is late, never early. The running estimate keeps the highest bound that agrees
with the newest sample, so truncation does not move it backwards.
