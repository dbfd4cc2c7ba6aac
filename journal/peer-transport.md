# Peer transport and HTTP front end

## Problem

Every write on a busy branch crosses one more hop, from the server that received it to the branch's committer. One
committer serves 400 peers and should reach 50,000 calls/s of about 2 KB, so each microsecond of transport costs it
5% of a core. Calls wait 100 ms or more for a head swap, so about 10,000 are outstanding at once. The commit protocol
also needs to know whether a failed call can have been delivered.

## Options

A throwaway benchmark ran each transport over loopback, with 4 threads on each side: 3,200 callers spread over 16 or
400 clients, 2 KB requests, 64-byte replies released together every 50 ms as a swap releases them. Release build,
mimalloc, three alternating rounds of 2 s. The 32-core machine was shared and saturated (load average 40 to 55), so
the rates are not meaningful and the table gives CPU time per call in µs, kernel included.

| Transport | Committer, 16 peers | Committer, 400 peers | Caller, 16 peers | Caller, 400 peers |
|---|--:|--:|--:|--:|
| HTTP/1.1 POST (axum, reqwest), a connection per outstanding call | 33.0-35.5 | 36.0-36.9 | 44.9-52.8 | 52.1-56.3 |
| HTTP/2 POST, a connection per peer | 25.9-27.5 | 40.5-46.3 | 46.2-49.1 | 65.1-71.6 |
| Frames, one write per frame | 12.4-14.6 | 20.6-26.3 | 13.5-16.7 | 23.0-29.2 |
| **Frames, queued frames share a write** | 10.8-13.0 | 21.8-24.3 | 12.8-16.2 | 22.4-26.5 |

Frames halve the committer's cost: 0.6 cores at 50,000 calls/s from 16 peers, against 1.3 for HTTP/2. HTTP/1.1 would
also need a descriptor per outstanding call.

The wrong guess was that coalescing would be most of the gain. By itself it saves 1.6 µs of 14 with 16 peers, and
nothing measurable with 400, where a connection has few frames to coalesce. It stays because it is three lines.
Delaying a write to collect more frames was not tried, since it would add latency to every commit.

## Decisions

- **The API's port, by HTTP upgrade.** One address to advertise, one firewall rule and one TLS configuration.
- **`Refused` means that no connection was set up**, within 3 s. It can start a takeover, so overload never produces
  it: a committer whose running calls hold 512 MiB stops reading, and TCP pushes back to the callers.
- **Heartbeats are one-sided**, every 2 s, and 6 s without a byte ends a connection. With ping and reply, a committer
  that has stopped reading would look dead. TCP keepalive would miss a paused process, whose kernel still answers.
- **A running call is never cancelled** by its connection's end, so the protocol has one less place to be interrupted.
- **Payloads under 64 KiB are copied** out of the read buffer. The committer keeps slices of them, and a slice would
  keep the whole buffer alive.

Known cost: frames are not interleaved, so a reply of many MiB delays the small ones behind it on that connection.

## HTTP cost of a point read

`wrk -t1 -c32` against `zograph serve --threads 1`, release build, 50,000 rows with 80-byte keys just committed (so in
the memtable), uniform keys, at a stated version. Three alternating runs of 3 s on the same shared machine.

| Request | CPU per request, µs | Requests/s |
|---|--:|--:|
| `/readyz`: sockets and hyper only | 11.5-14.4 | 58,000-75,000 |
| Point read | 20.3-28.2 | 27,000-47,000 |
| Point read with a token | 20.7-23.3 | 30,000-48,000 |

With one connection the latency was 96 µs at p50 and 363 µs at p99. `perf` put 57% of the time in the kernel, so
removing all of routing, JSON and the lookup could gain at most a factor of 1.8. The goal was 20,000/s per core, and
nothing was tuned further.

## Idle servers

`zograph dev --servers 400` (2 worker threads each) had all servers listening after 2.7 s. An idle server had 4
threads and 4.2 MB of private memory, and all 400 together used 1% of a core.
