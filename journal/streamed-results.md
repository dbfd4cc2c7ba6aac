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
