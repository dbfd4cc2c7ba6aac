# Hedging, retries and their budgets

## Problem

Store latency has a long tail (a get takes 20 ms at the median and 100 ms at p99), and some requests
stall for seconds. A second copy of a slow request cuts the tail. But copies from 400 processes must
not turn a slow store into an overloaded one.

The figures below are in simulated time and reproduce exactly:
`cargo test -p zograph-store --test store requests:: -- --nocapture`.

## Hedging

A request of up to 4 MiB is copied after the running p90 of the last 128 calls, clamped to 1.5 to 3
times their median, plus its transfer time. Further copies follow at 2, 4, 8... times that delay.
The first conclusive response wins. 20,000 sequential calls, lognormal latency:

| Store p50/p99 ms | Hedged | p50 | p99 | p99.9 | Requests per call |
|---|---|--:|--:|--:|--:|
| 20/100 | no | 20 | 101 | 168 | 1.00 |
| 20/100 | yes | 20 | 74 | 98 | 1.11 |
| 50/200 | no | 50 | 202 | 313 | 1.00 |
| 50/200 | yes | 49 | 162 | 215 | 1.11 |
| 20/100, 2% stall for 3 s | no | 20 | 3,000 | 3,000 | 1.00 |
| 20/100, 2% stall for 3 s | yes | 20 | 83 | 116 | 1.11 |

The model draws each copy's latency independently, which favours hedging. Other percentiles than
p90 were measured [later](commit-tail.md), and immutable puts now use p55. The cost is 11% more requests, and one closed connection per hedge.

The estimator records the duration of the whole call. The first version timed only completed
attempts; since slow ones are cancelled, that sample lacks the tail that the threshold comes from.

## Budgets

A store has one token bucket for all hedges and retries, those of the commit protocol included. A success earns
one token; a retry costs one and a hedge five. Hedges leave 40 tokens, so that a slow store cannot
use up the retries. With no success it refills at 10 a second, up to 90. More than that decays within seconds, because
400 full buckets are an overload ([takeover.md](takeover.md#the-collapse-of-400-waiters)).

The first design had two buckets for each of five operations, and none for repeated swaps. Its reserves added up
to 20 hedges and 500 retries per process; the table below was measured with it, on gets alone.

Retries use jittered backoff from 10 ms to
1 s, and start for up to 12 s. At most 512 gets and 512 puts are in flight; transfers above 4 MiB
have their own limit of 64, so that a load cannot queue ahead of a commit.

10,000 gets, started over 10 s:

| Design | Outage of 5 s | Permanent errors | Permanent stall |
|---|---|---|---|
| Slot held through retries, unbounded queue | 10,661 requests, none failed | 12,028 requests; last call ends at 193 s | not run |
| Slot released between retries | 15,149 requests, none failed | 10,299 requests; 20 s | a call exceeded 40 s |
| **Slot held; a queued call fails when nothing succeeds for 10 s** | 10,661 requests, none failed | 1,367 requests; 24 s | 1,273 requests; 34 s |

The first design failed its test: each group of 512 queued calls waited for the previous group to
give up. Releasing the slot fixed that but sent every new call into the outage. The stall case showed
a second fault, that each late hedge extended the call by its own timeout; all copies now share one.
A plain queue timeout was not used, because it would fail a large load on a healthy store.

Conditional puts are never hedged or retried here. Only the commit protocol can tell whether a
second copy is safe.

## Large objects

A put's timeout grew with its size, but a whole-object get had 10 s, since its size is unknown at the
start. At 90 MB/s an object above 900 MB could be written and never read, and smaller ones were hedged
while they were arriving. A get now takes its timeout and hedge delay from `Content-Length`.
