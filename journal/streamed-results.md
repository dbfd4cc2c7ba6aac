# Streamed results

## Problem

A result above 32 MiB was refused, and Python built Arrow tables from JSON rows. Servers are stateless behind a load balancer, and a
proxy cuts every request at 30 s.

## Options

Only the last row of each group was built. The others were rejected on the argument given, not on measurements.

| Question | Option | Why not |
|---|---|---|
| Transport | Pages with a stored cursor | The next request reaches another server |
| | Pages that skip the earlier rows | Quadratic |
| | Stream the body of `/v1/query` | A released client would retry a late error as a lost reply, and `column_types` needs all rows |
| | **A stream, and skipping only after an interruption** | Linear if nothing fails |
| Continuation | Trust that a query repeats its order | `rand()`, the clock or another release would give wrong rows silently |
| | **The cursor has a digest of the delivered rows** | The same mechanism restarts a query after a stall or a collected file |
| Arrow types | Infer them from the first batch | A later float or a first non-null value fails a valid query |
| | Send a new schema when they change | No standard reader accepts that |
| | **From the plan, or else from a first run over all rows** | Twice the time for computed columns of long results only |
| Python's `to_arrow` | Always fetch Arrow, and derive `rows` | Loses 1 against 1.0, absent map keys and time zones, which released programs see |
| | **Fetch a large result when it is used** | No released program has had one. Small results stay as they were |

Arrow readers take the end of the input between two messages for the end of the stream. So every chunk ends with the four
marker bytes of the next message, and a cut between chunks is an error in pyarrow and arrow-rs. `arrow-ipc` 60 cannot write
metadata on a batch, so the encoder rebuilds that header.

## Results

`docs/streams.md` has the figures. `read_arrow` of 1 M rows took 1.5 to 1.7 s through JSON pages, and takes 0.4 to 0.5 s. A stream of 2 GB raised
the server's resident memory by 33 MiB, in one run. Both formats take the same time, which suggests that the query's one task limits them, not the encoding.

## Arrow types and continuations

| Values of a column | Arrow type |
|---|---|
| One scalar type | `string`, `int64`, `double`, `bool`, `binary`, `date32` or `timestamp[us, UTC]`. With `"typed_results": false`, the last three are their JSON strings |
| Integers and floats | `double`, if that holds every integer exactly |
| Durations; times with digits below a microsecond | `string` |
| Lists; maps, nodes, relationships and paths | `list`; `struct`, with the fields of all their JSON objects |
| Only null | `null`, unless the column is a property |
| Any other mixture, also inside a list or a struct | JSON text, with the extension type `arrow.json` |

The plan gives the type of a property, a node, a relationship, a count and a condition. If another column is in a result of
more than one batch, the server runs the query twice: first for the types, within the request timeout.

| Query | Its continuation |
|---|---|
| Starts with a scan or `UNWIND`. Has no `rand()`, and outside subqueries no aggregation, `DISTINCT`, sort, `UNION` without `ALL`, or `SKIP` or `LIMIT` before its end | Starts at the scanned row or the element of the last delivered row, with the same current time |
| Any other | Computes the delivered rows again, with an empty batch every 15 s meanwhile. If they differ, as they can with `rand()` or the current time, the answer is `conflict` |

An Arrow continuation repeats the run for the types of its columns, if it needs one.
