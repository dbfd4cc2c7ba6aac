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

`object_store` also fails a whole listing page that holds a key with `//` or a control character, so `s3/xml.rs` removes such keys first.
zograph writes no such key, and the error names it, but collection stops until it is removed.

A request costs 46 µs of CPU (three runs of 100,000 against the emulator without latency: 4.56 to
4.65 s), or about 20,000 requests a second on one core.

MinIO 2025-01-20 closes the connection after a 412 without a `Connection: close` header. A request
that takes that connection first fails unread. Our contract test assumed that a single request to a
healthy server succeeds, and failed on this once; a raw socket confirmed the cause. Such a swap is
correctly `Unknown`, so the test now resends it, and still fails if the first copy was applied.

A 401 or 403 was a configuration error, which reached the client as `invalid_request`, even for a
write that had committed. It is now `Denied`, and every error of a conditional put is an unknown
outcome that carries its cause.

`object_store` refreshes temporary credentials from five minutes before their expiry, under a lock, and
fails the request if the refresh fails. It hides the expiry, so our wrapper keeps the last credentials
and lets the store judge them. Requests wait at most 1 s for a refresh, once per outage of its source.

### Directory buckets (S3 Express One Zone)

| Problem | Options | Choice |
|---|---|---|
| Sessions | `object_store` has them, but sends CreateSession to AWS even with another endpoint, and every request waits for a renewal | Our HTTP client signs, and renews in the background |
| Listings have no order and no `start-after` | Emulate every page by a full listing, which is quadratic for `gc`; or change every caller | `list_page` keeps its contract by a full listing. The collector, the only caller with many pages, streams one unordered listing |

The history checker ran 45 s on the emulator's directory bucket with 44 faults and no violation. At 100
commits/s through 16 servers, a commit took 29 ms at the median and 46 ms at the 99th percentile, with the
intent and the swap in sequence (one run, dev build, loaded machine).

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
concurrent puts reached 1,700 a second. Network file systems cache directory listings, which would hide another
host's claim, so they are refused by the mount's type. `statfs` was not used: it reports every FUSE
file system alike. No network mount was available, so only the parser of the mount table is tested.

## Start-up probe and clock

The first probe sent only false conditions, one at a time. SeaweedFS 4.09 passed it, although it tests a
condition and writes in two steps. So would a store that rejects every `If-Match`, as Ceph is reported
to for quoted ETags; it would never commit.

Now four creates race for one object, and then four updates. Each race needs exactly one winner and one
rejected loser. A race ends shortly after those two responses, so the redundant puts act as hedges. If
the losers get only errors, as where a key accepts one write a second, the old probes test the false
conditions. If the true `If-Match` is rejected, the race is repeated with unquoted ETags.

| Store, 100 starts | Two races | With up to three more within the first 50 ms |
|---|---|---|
| SeaweedFS 4.09 | 98 refused | 100 refused, all by the first race |
| SeaweedFS 4.18 | None refused; one failed with 500 while the store started | None refused |
| MinIO 2025-01-20 | None refused | None refused |

The two columns are separate runs on a loaded machine, and the second never needed the further races, so their
gain is unproven. They are kept because a miss loses commits; they cost 24 ms per start at 8 ms a put. A shared probe key or a stored verdict would be cheaper, but processes may reach the
store through different gateways.

Time until `serve` listens, one run each; the old probe in a release build and the new one in a dev build:

| Emulator profile | Old p50, max in ms | Puts per start | New | Puts per start |
|---|---|--:|---|--:|
| `s3`, 400 at once | 332, 610 | 7.1 | 263, 698 | 10.1, and 0.8 responses of 503 |
| `s3`, 40 in turn | 174, 274 | 5.2 | 140, 191 | 9.2 |
| `s3-measured`, 20 in turn | 190, 265 | 5.4 | 195, 335 | 10.6 |
| `one-write-per-second`, 5 in turn | 1,234, 1,523 | 20 | 1,686, 2,031 | 31 |

One start in 32 deletes probes older than an hour. Only objects with a probe's name and size count.

`Last-Modified` is truncated to a second, so a sample is a lower bound of the store's time. Expiry
that is judged by it is late, never early. The running estimate keeps the highest bound that agrees
with the newest sample, so truncation does not move it backwards.
