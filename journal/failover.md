# Failover in under a second

[followers.md](followers.md) introduced the standby, and [takeover.md](takeover.md) the takeover by any waiter. This entry is about
what was still slow, and about the one detector that now serves both.

Unless a row says otherwise: 400 servers on 16 virtual machines of 4 cores, the emulator's `s3` profile and the generator on two
more, 9.6 M rows, 1,000 reads/s, clients that resend after 0.3 s, one fault every 12 s, a release build without LTO. Traffic goes
through tunnels that use the machines' cores, and their speed varies by a factor of 2. A figure is the slowest request of one fault
whose first server had no fault, from `zograph-bench commits --request-log`.

## Problem

The swap came after 0.3 s, but at 1,000 commits/s the slowest write took 0.9 and 3.5 s after a kill, 1.1 and 2.2 s after a pause,
and 3.8 s after a graceful exit, with 59 refusals (2 threads per server). The earlier 1.15 s was a lucky run with an old standby.

## Profile

`perf` on the successor's machine, and the phases in the log of slow requests, showed that the successor lacked CPU. Credits and
connections between servers, the other suspects, played no part.

| Cause | Evidence |
|---|---|
| The standby was cold | It evaluated about 8 samples a second, and the keys of the benchmark lie in about 2,000 blocks. The backlog's evaluations took 0.2 to 0.7 s |
| A cold get costs about 1 ms of CPU here | Decompression, a new connection with a name lookup on a new thread, and first touches of memory, which were up to 22% of the commit threads' time on these virtual machines |
| Resends multiply the load | Every write that is late by 0.3 s arrives again, and each copy was evaluated, invalidated and logged. One successor took 7 s to leave that state |
| Everything shares the commit threads | With thousands of runnable evaluations, a publication took 0.7 to 1.5 s instead of 0.07 s |
| Merges start with the epoch | One took a third of the machine during the backlog |

At 100 commits/s another cause dominated. Most servers have no write during the takeover, so each found out later, through a write
that waited 0.3 s for the paused committer. That is up to 400 slow writes per fault.

## Roofline

| Step, in ms | Graceful exit | Kill | Pause |
|---|--:|--:|--:|
| The verdict: two rounds of the drain and the release; the kernel's teardown of the process and a head read; the silence | 180 | 110 | 250 |
| Resolving the intents; a second head read only after a kill | | 40 + 25 | 40 |
| The swap | 50 | 50 | 50 |
| The backlog: its first records start a swap, and the others wait for the next | 130 | 130 | 130 |
| Sum, for a write that is sent at the fault | 360 | 355 | 470 |

A write that was already waiting adds up to 150 ms, unless the takeover has finished it.

## Changes

| Change | Gain |
|---|---|
| Every server keeps one call to the standby open, which returns the successor's head | A server without a late write no longer loses 0.3 s. A second round of 300 ms after a pause is gone |
| The standby evaluates a quarter of the writes, and all in the first 10 s of an epoch, many at a time | The median evaluation of the backlog fell from 0.2 s to 0 |
| The takeover hands the batches that it has read to the view | One get after the swap |
| A standby that has waited 0.2 s skips the second head read; the probes stop when the last name is absent | 25 ms, and 0 to 35 ms |
| The replay of a commit that the takeover has finished is answered at once, since its swap has confirmed it | In the simulator, the slowest write after a kill fell from 222 to 315 ms to 151 to 235 ms |
| A copy of a pending write waits for the original's reply | It costs a message, and no evaluation or record |
| Merges wait 1 s; the connections of one second share a name lookup | Not separated |
| The second follower is a second standby | See below |

A build took 5 to 7 minutes on the shared machine, so these were measured in three groups and not one by one.

**A committer that only its own machine reaches** keeps swapping for that machine's clients, and the standby's swap loses the race
against it. Now a committer that has not heard from a standby for 0.1 s, and has a quarter of its usual requests, delays new ones for at most
0.5 s. It decides nothing: without the standby's verdict it carries on. A void marker under a future intent's name was rejected as
the signal, because the committer would meet it only after about 0.2 s.

## One detector

The standby had its own instance of the detector, its own rule for stalls and its own loop. It now feeds the senders' detector and
runs their watcher, and differs only in receiving heartbeats. Both judge a stall by one rule:

- If the committer has stopped answering, a slow store is no explanation, and 0.5 s of an unchanged head suffice.
- Otherwise the observer must complete two fast puts of its own, 0.4 and 0.1 s before its deadline. After a slow or failed put, the
  stall counts only from the next fast one, because the committer's own retry may be 0.5 s away.

Before, waiting writers took over after about 2 s of any brownout. The probes also replace the doubling of timeouts after short epochs,
which inferred a slow store indirectly and delayed real failures in a row.

## What failed

- **Reading the head beside the intents after a kill**, instead of after them. The dead committer's last swap can land later than that read, and one
  of three seeds had a failed swap. It is kept only for a committer that has been silent.
- **Unhedged probes.** One slow put restarted a lone sender's timeout, and its write took 3.7 s. Probes are hedged like other puts.
- **No huge pages** (`MIMALLOC_ALLOW_THP=0`). The first touches of memory cost as much as before, and one kill took 6.4 s.
