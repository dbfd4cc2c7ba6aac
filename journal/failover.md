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
| The second follower is a second standby | With the standby failed too: 0.6 to 2.6 s instead of 1.3 to 4.4 s |
| Slow start of cold evaluations | See below |

A build took 5 to 8 minutes on the shared machine, so these were measured in groups and not one by one. The later runs also have
the default of 4 threads per server instead of 2.

**A successor with an empty cache** collapsed: 11 to 19 s and thousands of refusals when the standby was killed too. With copies
answered from their originals, nine such faults in one run compared limits on the evaluations that may wait for the store:

| Per thread | Slowest write |
|---|---|
| 16 | 1.3, 1.4, 1.9, 2.8, 2.9 s |
| 64 | 1.8, 4.4 s |
| No limit | 3.4, 4.0 s |

A fixed 16 would cap a branch that is larger than the cache at about 320 commits/s per thread, so the limit grows by one for every eight
such evaluations. Even so it misses 2.5 s, which is why there is a second standby.

**A committer that only its own machine reaches** keeps swapping for that machine's clients, and the standby's swap loses the race
against it. Now a committer that has not heard from a standby for 0.1 s, and has a quarter of its usual requests, delays new ones for at most
0.5 s. It decides nothing: without the standby's verdict it carries on. A void marker under a future intent's name was rejected as
the signal, because the committer would meet it only after about 0.2 s.

## One detector

The standby had its own instance of the detector, its own rule for stalls and its own loop. It now feeds the senders' detector and
runs their watcher, and differs only in receiving heartbeats. Both judge a stall by one rule:

- If the committer has stopped answering, a slow store is no explanation, and 0.5 s of an unchanged head suffice.
- Otherwise the observer must complete two fast puts of its own, 0.4 and 0.1 s before its deadline. After a slow or failed put, the
  stall counts only from the next fast one, because the committer's own retry may be 2 s away.

Before, waiting writers took over after about 2 s of any brownout. The probes also replace the doubling of timeouts after short epochs,
which inferred a slow store indirectly and delayed real failures in a row. They do not show overloaded machines, and without the doubling those
had cascades again. So a sender now adds four times its slowest recent ping to its stall timeout, in later epochs too, and counts a
takeover by the standby as a ping of 0.2 s. The last step followed the run with 2,000 servers below, and was tested only in the simulator.

## The timeout against needless takeovers

100 servers on one machine of 8 cores, 300 commits/s. The committer was paused four times for each duration.

| Pause, ms | 100 | 150 | 200 | 250 | 300 | 350 | 400 | 500 | 1,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Takeovers | 0 | 0 | 0 | 1 | 3 | 3 | 4 | 4 | 4 |
| Slowest write without one, ms | 227 | 250 | 301 | 368 | 392 | 473 | | | |
| Slowest write with one, ms | | | | 444 | 451 | 467 | 481 | 456 | 438 |

A takeover pays from a pause of about 350 ms, and a needless one costs at most 80 ms more than waiting. It also costs a cold follower. A shorter
timeout than 200 ms would gain its difference on each real pause, and replace the committer at hiccups that cost 250 ms to wait out. A longer
one does not fit 750 ms on the slower machines. Only 200 ms was built.

In the same run, twelve brownouts of 0.7, 2 and 8 s (all requests hang; all fail; all or half take 1 to 5 s longer) caused no takeover.

## Results

| Fault | Target | 100 commits/s | 1,000 commits/s | 1,000 commits/s, 2,000 servers |
|---|--:|---|---|---|
| Graceful exit | 300 | 244, 326 | 356, 448, 699 | 258, 414 |
| Kill | 500 | 316, 415 | 502, 515, 933 | 432, 527 |
| Pause | 750 | 532, 550 | 623, 642, 665 | 578, 662, 3,816 |
| The machine is cut off from everything; from the servers only; loses power | 750 | | 684; 953; 882 | |
| Killed with the standby | 2,500 | 394, 548 | 597, 955, 1,528 | |
| Paused with the standby | 2,500 | 760, 859 | 1,083, 1,619, 2,609 | |
| Slowest read, the committer alone failing | 550 | 112 to 592 | 297 to 2,573 | 184 to 709; 3,676 |

No write was refused, and no run had a wrong answer. The history checker ran beside the partitions and the power loss. The columns are from three
builds, with 375 servers at 100 commits/s because a machine was lost. In the 3,816 ms, senders replaced the successor while its machine, with 125 servers, was saturated.

| Other case, one run each | Result |
|---|---|
| `day` on 96 M rows for 5 minutes, with a kill or a pause of the committer each minute | Commit p99 222 ms in the worst minute; no refusal |
| A rolling restart of 375 servers, one machine every 5 s, at 1,000 commits/s | Slowest write 523 ms, no refused write, no takeover. Near the end 746 reads were refused, and took up to 4.1 s |
| 1,000 commits/s beside 12,000 offered reads/s with old versions and queries, and a fault every 15 s | Slowest write: 734 ms (pause), 1,287 ms (kill), 1,479 and 2,286 ms (exit), 247 to 950 ms (a follower or the standby). A third of the reads were refused, and resent ones took up to 22 s |
| A step to 1,000 commits/s on 96 M rows, 2 threads per server, 45 s | No takeover, although the committer was saturated (p99 1.7 s) |
| 26 minutes of 100 commits/s and 2,000 reads/s, 400 servers on 8 cores | No takeover. A build without the limit on reads collapsed at the start |
| 27 minutes in nine runs, 12 of them at 2 to 6 times the ceiling of a committer with one core | No takeover |

With 400 servers on one machine of 8 cores, the setting of the old collapse, five faults of each kind at 1,000 commits/s drew no failed swap. The
slowest write was 459 ms for a kill, 510 ms for a pause, 479 ms for isolation, 614 ms for a partition from peers and 1,604 ms for one from the store.

## Still open

- **A graceful exit takes four swaps in a row**: two for the drain, the release and the claim. A release that names the standby would save one, and putting the
  last batch without staging it most of another: about 90 ms. Neither was built.
- **Reads after a takeover.** The only follower for reads becomes the standby, and a new one with an empty cache takes its reads: up to 2.6 s and 1,800
  refusals. Letting the standby keep half of them for 10 s broke the test of a step of reads, so it was dropped. Standbys that never serve reads would cure it, for one more follower.
- **Clients that resend every 0.3 s without a limit** keep saturated machines saturated. On 8 machines of one core at 500 commits/s, the loss of the committer and both
  standbys started a collapse with 48 takeovers in 190 s; with the pings in the timeout, a collapse still had 17 in 105 s. With resends after 5 s, all eight faults
  ended: 0.7 to 0.8 s for the committer alone, once 3.4 s, and 1.6 to 6.8 s for all three.
- **A partition into four equal sides** at 1,000 commits/s and 1,000 reads/s kept its committer, and writes took up to 1.6 s. After 10 s the cut-off servers' reads polled the head until the
  store refused it, and resends prolonged that for 35 s. Such readers now poll every 125 ms instead of every 2 ms, which was not measured.

## What failed

- **Reading the head beside the intents after a kill**, instead of after them. The dead committer's last swap can land later than that read, and one
  of three seeds had a failed swap. It is kept only for a committer that has been silent.
- **Unhedged probes.** One slow put restarted a lone sender's timeout, and its write took 3.7 s. Probes are hedged after 0.1 s. The store's own hedges and retries did not do:
  its delay can date from an earlier stall, and a retry made an outage look like one slow put.
- **A grace of 0.6 s after an outage.** The committer's retries had backed off further, so it now lasts as long as the stall did, up to 2.4 s.
- **No huge pages** (`MIMALLOC_ALLOW_THP=0`). The first touches of memory cost as much as before, and one kill took 6.4 s.
- **Trusting a slow probe until the deadline.** Two pauses of a sender made two probes take 5 s each. The second counted as fast under the timeout that the
  first had lengthened, so the sender waited 25 s on a healthy store. The simulator found it once in about 20,000 seeds. A probe above 0.8 s is now repeated.

## Figures of release `88436a9`

These builds preceded release `88436a9`. A commit took one store round trip instead of two, and a read of a cached, stated version none. They had followers instead of replicas, and another takeover rule.
[Machines](benchmark-workloads.md#figures-of-earlier-releases) S, L and C are described with the other earlier figures.

### A failed committer

The slowest request through a healthy server on C, in ms, with one value for each fault. No write was refused. Values above their target are **bold**.
`commits --scale 0.01 --rate N --read-rate 1000 --resend-delay 0.3`; [`failover.md`](failover.md) names the builds.

| Fault | Target | 100 commits/s | 1,000/s | 1,000/s, 2,000 servers |
|---|--:|---|---|---|
| Graceful exit | 300 | 244, **326** | **356, 448, 699** | 258, **414** |
| Kill | 500 | 316, 415 | **502, 515, 933** | 432, **527** |
| Pause | 750 | 532, 550 | 623, 642, 665 | 578, 662, **3,816** |
| Cut off; partitioned from peers; power loss | 750 | | 684; **953**; **882** | |
| The first standby fails too | 2,500 | 394 to 859 | 597 to **2,609** | |
| Reads, if the committer alone fails | 550 | 112 to **592** | 297 to **2,573**, with refusals | 184 to **3,676**, with refusals |

If both standbys fail too, the successor's cache is empty, and at 1,000 commits/s on 4 cores writes waited 1.3 to 4.4 s. Under overload, a failure delayed them by up to 5.1 s.
Reads are slow because a follower with an empty cache inherits them. Beside 12,000 reads/s, writes took up to 2.3 s, and a third of the reads were refused.
During a rolling restart at 1,000 commits/s the slowest write took 523 ms. There was no takeover in 12 brownouts of the store, in 26 minutes of steady
traffic, or in 27 minutes with overloads. But 1,000 commits/s from cold caches on 240 M rows caused repeated takeovers without any fault; on 96 M rows they did not.
