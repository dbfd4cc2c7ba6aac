# Replicas by rank

## Problem

The committer appointed [followers](followers.md) and set a [limit on reads](read-admission.md). On the full graph with 400 servers, 1,000 commits/s and 2,000 reads/s, that
limit refused reads (p99 3 to 5 s) while no follower used over 0.7 cores. Every server reported to the committer once a second, and every read got its head through it. So a failed
committer delayed reads, and took their control with it.

## Design

Only the chosen options were built, except where a row has a figure.

| Question | Choice | Rejected |
|---|---|---|
| Who answers? | The first members by a rendezvous hash of the branch's name, one of each zone in turn. Each round is ordered by the hash, so a small zone gets no extra branches | A ranking within each zone: three times the copies of the log, and a cold successor after the loss of a zone |
| Who reads the head? | Each replica, from the store. Above four replicas each reads less often, so a branch makes at most about 900 gets/s on `s3` | The committer, which needs 225 gets/s but delays every read when it fails |
| Where does the log come from? | The committer's memory. After five times a get's latency the store is read too | Always the store: one more get in sequence for each new head |
| How do senders agree on the number? | It is a lease that doubles with every 30 s that remain. Reads and answers carry it, and each receiver keeps the maximum. It is rounded down to seconds, or transit times would extend it for ever | A count in each sender that only a refusal raises: the first ranks would stay just below saturation |
| What raises it? | A replica multiplies each read's thread time by the number of replicas that its sender used. That estimates the branch's load at any number, so it does not oscillate. A full queue raised it too, which [multiplied the replicas](bug-waiting-adds-replicas.md) | A timeout |
| What is a failure? | A probe of the replica's route to the store that is unanswered for 0.2 s. The read then also goes to a second replica | A timeout of the read: a query may take 20 s |
| When does a colder process answer? | After a refused connection, or when all replicas stay silent while the sender's own gets succeed eight times in turn | Any shorter evidence makes every server load the branch in a brownout |

## A congested network

A replica cannot see a queue in the network, so each sender subtracts the replica's time from the round trip and paces its reads. The test offers 12,000 reads/s to a link of 8,000 calls/s.
Each row adds to the one before. The figure is the p99 of commits after 3 s, which is 169 ms without reads, and may rise by half.

| Version | p99 |
|---|--:|
| Decrease by a fifth, and grow by a tenth, every 0.1 s | 4,304 ms |
| Never lift the limit while answers are late | 2,164 ms |
| Probes wait longer while answers are late, and the limit is lifted by the offered rate | 636 ms |
| Waiting reads use the present rate, and growth starts slowly | 393 ms |
| Decrease when most answers are late, and grow at half that speed | Met, but only 21 answers in one second |
| No decrease while the queue drains; no read waits over 0.25 s | Met |

## Machines without idle cores

The first version had only fixed queues and at least four replicas. It passed the scenarios in which each server has its own cores, but stopped all commits in `large-answers` and
`restart-under-reads`, where the old limit had kept most of them. The wrong guess was that a bounded queue on each replica bounds the machine's work.

A replica now measures how long its threads for commits wait for a core, and scales its queues down while most samples are late. A busy branch starts with two replicas.

| Version | p90 of commits in `large-answers`, seed 0; the limit is about 200 ms |
|---|--:|
| The limit on reads | 387 ms, and lookups refused |
| Fixed queues | No result |
| Scaled above a wait of 2 ms | 1,145 ms |
| Above 0.5 ms | 1,004 ms |
| Above 0.9 ms; a scaled replica and a queue of large reads add no replicas, and one step at most doubles them | Met on eight seeds |

The last row also had a new flow control for writes, and was not measured without it. It has failed again since the takeover rule made the successors the first replicas; the cause is not known.
Before that row, each new replica started with its full bounds and asked for more.

Refusals then filled the replicas' core, at two calls each. In an experiment that is not in the code, a sender refused reads itself for 0.25 s after one by a scaled replica. In `restart-under-reads --control`, seed 0, that
lowered the p90 of commits from 866 to 254 ms; the second build also had cheaper commits. Keeping a fifth of the bound on small reads, instead of a 25th, stopped the commits again.

## Feed subscribers

Eight real servers of the development profile shared four busy cores, with 100 commits/s, 1,000 reads/s, 50 queries/s and 100 subscribers. Each figure is one run.
The second row is the code of that time; it has been [fixed](bug-feed-subscribers-throttle-reads.md) since. The later rows are experiments, each with the ones before. The followers had 98 ms, in an optimized build.

| Version | p99 of reads |
|---|--:|
| Without the subscribers | 95 ms |
| With them | 14 s; most reads are refused at first |
| Replicas that are scaled down still add replicas for their measured load | 9 s |
| Long polls are spread over all replicas, and are not paced | 17 s |
| The same, without any pacing | 185 ms |

The wrong guess was that the scaled queues refused those reads. The subscribers all compute at each commit, and senders took the delay of their other answers for a congested network.

## Not done

- `restart-under-reads` [still refuses reads](bug-probes-of-dead-members-collapse-reads.md) with some seeds.
- Reads of a quiet branch do not prefer its committer, so both load it if they differ.
- The load of a replica omits what its cache misses cost in other tasks.
