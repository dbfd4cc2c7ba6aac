# One implementation behind the blocking and the asyncio client

## Problem

The retry logic decides whether a caller sees a version or a failure. Two copies of it, one blocking and one
for asyncio, would drift apart. The client should also cost little next to a request.

Timings are from a shared 32-core machine at a load average of 65 to 85, against a development build of one
server on the emulator without latency. Wall times are noisy; CPU is the client's own. Each range covers three
alternating rounds.

## Structure

| Option | Why not |
|---|---|
| Generate the blocking source from the async one | A build step, and two copies in the repository |
| Run an event loop in a thread | A thread switch for each call, and a thread to stop |
| Generators that yield requests to two drivers | Neither client's methods are ordinary functions to a type checker |
| **Coroutines that await only a transport** | Chosen |

Only the last was built. The blocking transport's methods never suspend, so one `send(None)` completes a call,
and each blocking method is one typed line. Every cluster and retry test runs on both clients.

## HTTP library

CPU per empty read, in ms:

| Library | Blocking | asyncio, 50 at once |
|---|--:|--:|
| httpx 0.29 | 0.52 to 0.76 | 2.57 to 2.95 |
| urllib3 2.8 | 0.21 to 0.38 | |
| aiohttp 3.14 | | 0.12 to 0.17 |

httpx would have been one dependency for both, at about 20 times the CPU under concurrency. aiohttp has a trap: it
resends a GET or DELETE by itself after a disconnect. The client would then take the second attempt's refusal of
a branch deletion as final. A middleware turns the disconnect into an error that aiohttp does not retry.

## Against plain HTTP

`clients/python/benchmarks/measure_overhead.py` sends bodies that are already encoded through `http.client`, and
does not parse the rows. In ms per call:

| Call | Plain, wall | Client, wall | Client, CPU | Client CPU with the `json` module |
|---|--:|--:|--:|--:|
| Commit of 1 row | 1.0 to 1.7 | 1.5 to 2.3 | 0.46 to 0.72 | 0.40 to 0.54 |
| Commit of 1,000 rows | 5.1 to 5.5 | 6.1 to 6.5 | 0.95 to 1.11 | 1.64 to 2.39 |
| Read of 1 row | 0.6 to 0.8 | 1.0 to 1.2 | 0.40 to 0.46 | 0.35 to 0.37 |
| Read of 10,000 rows | 11 to 13 | 15 to 20 | 4.5 to 7.4 | 2.8 to 7.8 |
| Query of 10,000 rows | 35 to 41 | 54 to 62 | 12 to 22 | 9.5 to 11 |
| Load of 500,000 rows from Parquet | 266 to 362 | 255 to 336 | 36 to 40 | 25 to 51 |
| The same from an Arrow table | | 403 to 542 | 140 to 160 | 112 to 149 |
| The same from dictionaries | | 681 to 772 | 214 to 246 | 1,104 to 1,270 |

The last column is the first version, measured two minutes earlier at a lower load, not alternately; only the
encoding differs. Its worst gap was the load of dictionaries, at 1,457 to 1,602 ms.

That version used the `json` module because msgspec silently writes NaN as null, which would lose a value. Now
msgspec encodes, and only output that contains `null` is checked: the value is encoded again as MessagePack, and
the bytes are searched for a non-finite float. For 1,000 rows that all have a null, that takes 0.10 ms in all,
against 0.48 to 0.53 ms for `json`.

What remains is the creation of Python objects for large results. `read_arrow` of 500,000 rows takes 0.65 to
1.2 s through JSON; an Arrow response from the server would avoid that, and is not built.

## Values whose JSON form is a string

The check in this section was later replaced by [a typed form](bug-python-checks-types-before-commit.md).

`bytes`, NaN and the infinities travel as strings, so a `string` column stored them as Base64 or `"NaN"` without an error.
`commit` and `load` now fetch the schema and check the column's type, but only if the input holds such a value. A cached
schema would save that request, but another client's schema change would make it wrong for an unbounded time. A typed
wire form would also cover query parameters and a schema change between the check and the commit. It changes the HTTP
API, and is not built.

The search for such values runs in msgspec. Without one, it takes 0.003 to 0.004 ms for a commit of 1 row, 0.75 to 0.81 ms
for one of 1,000, and 0.26 to 0.29 ms per 1,000 dictionaries of a load. The table above was measured without it.

A refusal by the client would be wrong for a repeated write whose column has changed type since it committed. A
write-status call would tell, but would fence the caller's write ID. So before it refuses a write with such an ID, the
client asks `GET /v1/writes`, which fences nothing.

## Found by the tests

A DataFrame from `read_pandas` could not be loaded again, because pandas turned lists of timestamps into NumPy
arrays without a time zone. List columns now keep their Arrow type. Integer columns are nullable for a similar
reason: a null would make them floats, which cannot hold every `int64`.
