# Clients that survive a frozen server

A client kept one server until it failed. After a rolling restart all writers were on one server, and a frozen server
held a call for the whole timeout of 35 s. Python and Rust now follow the rules in `docs/python.md`.

## Slow is not frozen

A copy after a delay that follows the latency is not enough alone. One endpoint serves queries of 1 ms and of 10 s, so
either the delay is capped and every long query runs twice, or it is not and a frozen server is noticed late. And a
budget of 10% is empty just when a third of all pending calls need a copy. Hence two mechanisms:

| Mechanism | Detects | Cost |
|---|---|---|
| A copy after twice the mean latency plus four deviations | A slow path, also behind a load balancer | A budget, refunded if the copy is fast, so that only copies that do not help use it up |
| A probe of `/readyz` after 0.25 s of silence | A frozen process or machine | At most 4 requests a second and server, only while calls wait |

A refusal of one copy waits for the other. Asking the status at once would be correct too, but would fence the caller's
write ID after every conflict that happened to be slow.

## Measurements

`clients/python/benchmarks/measure_freeze.py`: three servers of a development build on the emulator's `s3` profile, on a
shared 32-core machine at a load average of about 35. It checks that every increment is applied once. The slowest call
of each round:

| Frozen server | 1 thread | 32 threads |
|---|--:|--:|
| Not the committer, 4 rounds | 0.15 to 0.45 s | 0.45 to 0.67 s |
| The committer, 2 rounds | 1.49 and 1.70 s | 1.54 and 1.76 s |

The second row is the servers' takeover, which no client can shorten. The rounds are classified by their order and
their durations; a run with 200 threads that read the takeover counters agreed.

With 200 threads one Python process is bound by the interpreter lock: calls took up to 1.1 s with no fault, and up to
1.4 s with a frozen server that was not the committer. Use several processes.

## The blocking client needs threads

A blocking request cannot be abandoned, so each runs in a daemon thread. Waiting on the socket instead would miss a
freeze during the handshake, the upload or the response; it was not built. CPU for an empty read, three alternating runs:

| Version | Before | After |
|---|--:|--:|
| `concurrent.futures`, checks every 25 ms | 0.31 to 0.39 ms | 0.58 to 0.70 ms |
| `SimpleQueue`, checks every 100 ms | 0.47 to 0.49 ms | 0.60 to 0.64 ms |

The rows were measured at different loads. A saturated process of 200 threads commits 20 to 30% less than before.
