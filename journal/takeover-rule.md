# One takeover rule

## Problem

A detector of 453 lines, a monitor, a watcher and a standby client judged the committer by two rules, with 11 kinds of event. Standbys came from a
roster that every server fetched once a second. A vacant role went to whichever server received the write, so a quiet branch was loaded there and on its replica.

## Design

**A process takes over only if the head has stopped.** The standby used to take over from a silent committer whose commits had fallen to a quarter. Such a committer
[delays its own requests](failover.md), so its head stops anyway. Evidence now only selects the timeout, and a rank adds 0.5 s for each better one that answers.

| Question | Options | Choice |
|---|---|---|
| Who are the successors? | Each process ranks its member list; the committer names its first responsive replicas | The committer. A list is up to 40 s old with 400 servers and keeps a dead member for a minute, so every sender would have to probe the dead ranks |
| Who sends heartbeats? | The committer pushes; the successor polls, and holds a second call open for exits | One call that the committer holds for 50 ms. An exit or a kill ends it at once, and it carries the head |
| How does a successor rule out that it is cut off? | By the head alone; by witnesses | Witnesses. At 15 commits/s, the head often rests for longer than the timeout |
| What does a dead first replica cost a claim? | The claim's timeout of 0.8 s; a ping first | The ping: one round trip if the port is closed, and 0.2 s once if the replica is silent |

The rejected options were not built. Two decaying maxima, of ping latencies and of stalls, replace three histories with their own lifetimes.

## What failed

The figures are the slowest commit in the simulator, with seed 0, 400 servers and 1,000 commits/s.

- **A successor without samples.** The guess was that the shared cache makes a cold successor as fast as a warm one. But the successor is in another zone, which has its own cache.
  Its first swap came 324 ms after the claim, and a graceful exit took 608 ms against a limit of 450. Successors therefore still evaluate some of the writes.
- **A successor that trusts the member list.** It delegated cold reads to the paused committer, and waited 0.7 s for each: 1,659 ms. A takeover now marks that
  committer as unresponsive, and also every replica that has not answered a probe since the suspicion.

## Peer protocols

A failed handshake used to count as a closed port, so servers of two protocols would have taken the role from each other at every pause of the head. It now
means that the peer runs and that only the store leads to it. Such a sender takes over only by the rule for stalls.

A rolling restart of six real servers from a build with protocol 4 to one with protocol 5, at 200 commits/s and 100 reads/s, refused nothing and gave no wrong answer. The slowest commit
took 775 ms, and the slowest read 2,320 ms. The older build still counted the failed handshake as a closed port.

## Results

The simulator, with 400 servers, 1,000 commits/s and 1,000 lookups/s, seeds 0 to 7:

| Fault | Slowest commit, ms | Limit |
|---|---|--:|
| Graceful exit | 259 to 366 | 450 |
| Kill | 231 to 484 | 600 |
| Pause | 469 to 643 | 900 |
| The committer's zone is paused (p99) | 464 to 875 | 1,500 |

Six real servers on four busy cores, in the development profile, at 200 commits/s, one run each: 346 ms for an exit, 389 ms for a kill and 479 ms for a pause.

A new committer delegates its cold reads, and used to send no samples meanwhile. With three handovers in a rolling deployment, the p99 of commits was 535 ms against a limit
of 500. New successors now get their first samples regardless. Seed 0 then passed, on a build that also had other changes.

## Still open

- After a graceful exit, the slowest lookup took 466 to 549 ms with four of the eight seeds. The cause is not known.
- A stale sender pings each dead first replica once. Members that exit together still stay in the list for about a minute.
- 2,000 servers were not simulated with this rule.
- `retry-storm` misses its limit with seeds 0, 1 and 5 of 0 to 6. Before new successors got samples during delegation, it missed with seeds 0 and 5 of 0 to 7.
