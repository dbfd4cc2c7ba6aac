# Commit latency

## Problem

A commit needs two puts in sequence: the intent, then the swap that publishes it. With a put at
50 ms p50 and 200 ms p99, two puts with no queue and no hedging take 108 ms p50 and 305 ms p99. A
group commit adds the wait for the next intent, for every earlier intent, and for the swap that is
already in flight. A Monte Carlo model of that design, with slow intents and slow swaps hedged,
gives 157 ms and 296 ms.

## Method

`cargo run --release -p zograph-commit --example latency_model` runs the real protocol on a paused
clock: 400 nodes, 100 commits/s, 20,000 commits after a warm-up, the emulator's latencies, and no
cost for CPU or network. It is deterministic, so each row is one run with seed 1. Real processes
agree with it within a few milliseconds (see `docs/performance.md`).

## Options

Each is a field of `PublishOptions`. Latencies are in ms, requests per commit.

| Setting | `s3` p50 | p99 | p99.9 | puts | gets | `s3-express` p50 | p99 | puts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None of the three below; slow intents are put again | 160 | 346 | 449 | 0.86 | 0.04 | 26 | 48 | 2.14 |
| Only repeated batches | 143 | 321 | 407 | 0.63 | 0.02 | 25 | 47 | 1.78 |
| Only head probes | 134 | 286 | 379 | 0.90 | 0.56 | 22 | 40 | 2.20 |
| Only hedged swaps | 151 | 271 | 311 | 0.96 | 0.03 | 26 | 45 | 2.50 |
| All but repeated batches | 129 | 220 | 249 | 0.97 | 0.54 | 22 | 36 | 2.38 |
| All but head probes | 136 | 259 | 313 | 0.72 | 0.03 | 25 | 44 | 2.14 |
| All but hedged swaps | 119 | 288 | 538 | 0.67 | 0.59 | 21 | 39 | 1.85 |
| **All three (the default)** | **114** | **203** | **244** | **0.75** | **0.57** | **21** | **36** | **2.03** |
| Default, swap hedged after 0.6 put latencies instead of 1 | 109 | 190 | 223 | 0.85 | 0.55 | 20 | 34 | 2.48 |
| Default, swap hedged after 1.5 | 117 | 215 | 248 | 0.70 | 0.57 | 21 | 38 | 1.89 |
| Default, intents 0.2 put latencies apart instead of 0.4 | 106 | 190 | 226 | 1.02 | 0.60 | 20 | 34 | 2.06 |
| Default, intents 0.8 apart | 126 | 221 | 256 | 0.48 | 0.48 | 23 | 38 | 1.87 |
| Default, no connections between nodes | 224 | 361 | 423 | 1.88 | 6.08 | 41 | 64 | 3.03 |

**Repeated batches.** With separate intents, a batch can be published only when the slowest of all
earlier puts has finished. If each intent also carries the batches that are not yet durable, a batch
is durable when the fastest of the later puts has finished: a maximum becomes a minimum. It is the
only option that lowers both latency and the number of puts, because it replaces most hedges. It
costs bytes, about three times the batch, so an intent repeats at most 1 MiB.

**Hedged swaps.** The hedge carries the newest durable prefix rather than a copy, under the same
ETag. Either may win, and the head says which. This mostly cuts the tail. On S3 two overlapping
conditional puts may both get a 409; the publisher then reads the head and swaps again, as for any
unknown outcome.

**Head probes.** A get is faster than a put, and costs a twelfth as much, so the publisher reads the
head every 10 ms while a swap is in flight. It gains 22 ms at p50 here because the emulator applies
a put at a uniformly random moment of its latency. If real S3 applies a put near the end, the gain
is smaller; "all but head probes" is the bound for that case. It has not been measured on real S3.

## Choice

All three, with the middle settings. Hedging swaps earlier or spacing intents closer gains another
13 ms at p99, for 13% or 36% more puts; the second passes one put per commit. With 0.75 puts per
commit the p99 is a third below that of two plain puts in sequence.

## Rejected without building

- **Small batches inside the head**, for one round trip. The intent must be durable before the swap
  that publishes it, and a head must stay small at any load.
- **Pipelined swaps**, by predicting the next ETag from the body's MD5. ETags are not MD5s under
  KMS encryption or on S3 Express, and the store may apply the two requests in either order.
- **Answering refusals after a head read** instead of a swap. It would save a refusal about 90 ms,
  and add a second path by which an outcome leaves the committer.
