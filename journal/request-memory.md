# The memory of HTTP requests

## Problem

Admission counted only request bodies, by their declared length. Four uploads that declared 16 MiB and
sent 1 KB took a client's whole share, so its small writes were refused. An unread page of a scan held
35 MiB and counted against nothing. A parsed value counted 32 bytes, although the object `{"a":1}` takes
a B-tree node of about 640.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When is a response charged? | When it is complete: hundreds of scans are then built at once. In advance, at its maximum: a few point reads would fill the server | Pages reserve as their buffers grow. Every response is then charged at its size until the socket has taken it |
| How does the reservation reach a page? | A parameter through every read path | A task-local callback, which the embedded API never sets |
| What protects small writes? | A share per token: one token sends both kinds | Large requests get three quarters of the memory, and each class has its own per-client share |
| What ends a stalled transfer? | A timeout: it cuts off slow clients of an idle server | Eviction, only when another request does not fit |
| A request larger than the capacity? | Refuse it: the documented body and page limits would depend on a flag | It is charged the capacity, and runs alone among the large ones |

The default grew from 128 to 512 MiB, because it now covers responses and parsed forms.

## Measurements

One run each: a dev build with 8 threads and a data limit of 2 GiB, 40 rows of 1 MB, and up to 300 connections sending
at a time. No client reads its response. A second client of the same address commits every 20 ms.

| Load | Served | 429 | Peak RSS, MiB | Small commits refused |
|---|--:|--:|--:|--:|
| 300 scans | 2 | 298 | 777 | 0 of 74 |
| 300 queries of 30 MB | 7 | 293 | 1,493 | 0 of 78 |
| 40 queries with 990,000 objects as parameters | 1 | 39 | 884 | 0 of 88 |
| 40 commits with 990,000 rows | 1 | 39 | 503 | 0 of 93 |
| 200 uploads that stall at 15 MiB | | | 294 | 0 of 87 |
| 3,000 uploads that stall at 190 KB | | | 762 | 0 of 101 |

A running query has its own pool, and only its finished response is charged here, which explains that row.

## Large parsed bodies

A large body was parsed on a blocking thread, but converted, encoded and dropped on the runtime's. Four clients whose queries had
500,000 objects as parameters raised the p99 of small commits through servers of one thread from 150 to 658 ms. From an estimate of
16 MiB on, each poll of the handler now runs in `block_in_place`, which keeps its task-local timer and budget: 149 ms. One run each.

## Tokens on a loopback listener

A loopback listener requires tokens once the database has had one, so a server without tokens must now read
`access/tokens` too: one get every 2 s while it has requests. Revoking the last token does not reopen it.
If that read fails, such a server [refuses requests without a token](bug-stale-token-read-opens-server.md).
