# One memory budget

## Problem

Request bodies, evaluations, rows, queries, logs, merges, loads and caches each had a limit, and the limits added up to about 4 GiB
([wide-rows.md](wide-rows.md)). 70 clients that mixed seven kinds of request on incompressible rows of 1 MB ended a server with
2 GiB of data segment in four of four runs, although each kind alone survived. No limit knew the size of the container.

## Options

| Option | Assessment |
|---|---|
| Divide the memory among the limits | A load may need 896 MiB and a commit about 640, so the documented limits no longer fit |
| One semaphore, with waiting | A query holds rows while it waits for more, so holders deadlock |
| Refuse by measured memory alone | Too late for a step of 320 MiB, and blind to who may have the rest |
| **A share for each class, a common pool, and refusal** | Chosen, with the measurement as a second check |

## Design

- A holder that cannot grow fails and frees what it has. Only fetches and merges wait, and only for holders of their own class,
  of which one always runs. Memtables, the latest log and messages that have arrived cannot be refused: they are counted, and so
  refuse others.
- A small commit needs memory three times: for its body, its evaluation and the rows that it reads. The last was the limit that
  large reads filled, so the rows that a light evaluation reads count in its own class. Small responses have another class than
  small bodies.
- Caches, decoded columns and stalled transfers register evictors. Subtracting the caches from the total instead would leave too
  little for the largest commit. An evictor never runs for a class that it could itself be waiting for.
- The rule that only one evaluation may exceed 128 MiB is gone. A spilled commit reserves its buffers instead.
- Every 8 MiB of reservations beyond the shares, a server reads its resident size and data segment. That needs no thread, and
  covers connections, stacks and wrong estimates.

## The allocator

The budget alone changed little. The server peaked at 1,742 MiB resident while 545 were reserved, and still ended at 2 GiB of
data segment. mimalloc keeps freed blocks for 4 s, and maps arenas of 1 GiB that it never returns.

The seven kinds, 1,000 rows, two threads, 15 to 20 s, no limit, dev build, one run each, four at a time on a loaded machine:

| Allocator | Resident, MiB | Data segment, MiB | Large commits a second |
|---|--:|--:|--:|
| Default, before the budget (release build) | 1,938 | 2,580 | 5.6 |
| Default | 1,742 | 2,460 | 5.0 |
| `purge_delay=50` | 1,485 | 2,452 | 4.0 |
| `purge_delay=0` | 1,128 | 2,337 | 1.1 |
| Blocks above 16 MiB outside the arenas | 1,251 | 2,244 | 1.9 |
| Arenas of 64 MiB, blocks above 32 MiB outside | 1,722 | 2,068 | 4.7 |
| One arena of 512 MiB, and no further one | 1,257 | 1,896 | 1.5 |
| **One arena of 1 GiB, and no further one** | 1,430 | 1,756 | 3.1 |

Page faults are slow on this virtual machine, so returning memory costs much. With a fixed arena, only what exceeds it pays. The
first attempt chose the arena's size at the start of `main`; the first arena already exists then, so the server had two and failed
allocations. A server with less than 2 GiB therefore keeps that arena, and returns blocks from 512 KiB at once.

## Result

The same load for 25 s. "14 kinds" adds uploads of 15 MB, parameters of 990,000 objects, write queries, logged commits of 3 MB, their
feed, groupings and compactions. One more client sent small commits, of which none was refused in any run.

| Load | Memory, MiB | Resident | Data segment |
|---|--:|--:|--:|
| 14 kinds, with neither the measurement nor counted caches and jobs | 2,048, as data limit | 1,583 | Ended |
| 7 kinds | 2,048, as data limit | 1,362 | 1,768 |
| 14 kinds, two runs | 2,048, as data limit | 1,407; 1,398 | 1,791; 1,744 |
| 14 kinds, 8 threads | 2,048, as data limit | 1,377 | 1,730 |
| 14 kinds | 2,048 | 1,497 | 1,901 |
| 14 kinds | 1,024 | 813 | |
| 14 kinds | 256 | 268 | |

The last row is why the option starts at 512. With the data limit, an idle server ran commits of 255 MiB, a sort of 235 MB, a
response of 63 MiB and a Parquet page of 307 MB in turn, and peaked at 1,225 MiB.

## What remains

The estimates of jobs and of parsed bodies are fixed sizes and factors. The states of followed branches and of the most recently
used one are not reserved, and neither is a log of format 1 that exceeds the budget; only the measurement sees them. Under sustained
overload the largest requests rarely find room, since nothing queues for the common pool.
