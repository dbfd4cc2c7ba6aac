# Followers

This design has been replaced by [replicas](replicas.md).

## Problem

Reads were forwarded to the committer, up to 4,000 a second; beyond that every server loaded the branch. With 400
servers on 16 machines and 1,000 commits/s, the commit p99 was 2.5 s at 6,000 reads/s and 15 s at 10,000. A failed
committer stopped writes and reads for 1.3 to 1.7 s, mostly in timeouts and a cold cache ([takeover.md](takeover.md)).

## Rooflines

These were computed before the code, for the `s3` profile: a get takes 22 ms and a put 45 ms at the median.

| Step of a takeover | Graceful exit | Kill | Pause |
|---|--:|--:|--:|
| Detection | 0 | 1 ms | 20 + 200 ms |
| The old committer drains and releases | 120 ms | | |
| Head read; resolving the intents; second head read | | 22 + 22 to 90 + 22 ms | 22 to 90 + 22 ms |
| Swap | 45 ms | 45 ms | 45 ms |
| The resent write: one cold get, and its publication | 22 + 72 ms | 22 + 72 ms | 22 + 72 ms |
| Sum, plus the 72 ms that a write may already have waited | 260 ms | 280 to 350 ms | 475 to 545 ms |

A read needs the swap, but not the last step, and only if the head has staged intents.

A follower's fresh read costs one head read that starts after it arrives: 22 ms, plus up to a fifth of that for each
of two coalescing steps. Its CPU is that of a local read (21 to 37 µs for a point at a stated version) plus a message each way.
30,000 reads/s with 150 queries of 50 ms need about 3 + 7.5 cores, so about 11 followers at one core each. Each also applies
the log, and costs the committer a copy of it (about 1.5 MB/s at 1,000 commits/s) and up to 250 calls a second.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the list is | In the committer's memory. Users of the branch ask for it once a second, and a successor inherits the copy that it has | In the head: every change would need a swap, and a sender's head is often minutes old, so it would have to ask anyway |
| Appointment | The committer adds a caller to the list that it returns | A call to the candidate needs one more message, and a candidate that has just called is known to be reachable |
| The log | Followers pull it every 40 ms, and when a read needs it | A push saves one LAN round trip of a 25 ms read, and needs flow control and data keyed by epoch |
| Freshness | The committer reads the stored head for all followers, and each falls back to its own read | Each follower reading the store makes 225 gets/s; 25 followers exceed S3's 5,500 a second for one prefix. With staged intents each must call the committer anyway |
| Size | By the time that reads occupy threads, and at least one per 3,000 offered reads/s | By read count alone: 0.5% of the reads can be 70% of the CPU. By time alone: see the collapse below |
| A hot key | The follower reports a key that takes 15% of its target load, and senders double its spread | Spilling only on refusal makes the key wait in a 50 ms queue first. Replicating all keys divides the total cache |
| Old versions | By version, in groups of 2,048 | By key, every follower reconstructs every segment |
| Rights | The follower assumes all rights and lists the branches whose right it used; the sender runs the read itself if its client lacks one | Sending grants would put the token model into the peer protocol |
| Checkpoints | A follower defers them, reads the new files in the background, and then applies them | Applying 64 edits at once emptied the cache of recent rows |
| The standby's cache | It evaluates up to 20 sampled writes a second, and discards them | Evaluating all would double the gets per commit |

Only the chosen options were built. The rejected ones were judged by the arithmetic above.

## When the standby takes over

Silence alone is not enough: a standby that is itself cut off would take the role to where nobody can reach it.

- **A silent or refusing committer** needs a witness: most of three processes on third hosts must answer the standby.
- **Silence** also needs the commit rate in the head to have fallen to a quarter. An unchanged head was rejected as the
  test, because a committer whose machine is cut off keeps committing for the 25 servers on that machine.
- **A committer that answers and does not publish** needs two fast puts by the standby. Head reads cannot tell a committer
  without the store from a store whose puts are slow. The limit is twice the longest recent delay, since some stores accept one swap a second.

Senders leave the takeover to a standby that answers them, for at most 1.6 s.

## Measured

In the simulator (8 servers, 100 commits/s, 50 reads/s, before staged intents), the slowest request of three seeds:

| Fault | Write | Read |
|---|--:|--:|
| Committer exits gracefully | 322 ms | 198 ms |
| Killed | 493 ms | 170 ms |
| Paused | 692 ms | 490 ms |
| Partitioned | 617 ms | 443 ms |
| Loses the store | 982 ms | 227 ms |
| Paused with its standby | 1,531 ms | 1,145 ms |
| A follower is paused or partitioned (two seeds) | 209 ms | 450 ms |

400 servers on 16 virtual machines of 4 cores, with round trips of at least 2 ms through tunnels, and processors that differ by up
to a factor of 2. 9.6 M rows, 1,000 commits/s, staged intents, a release build without LTO. One run each, of 12 to 42 s,
with `zograph-bench commits --server-urls`. No completed run had a wrong answer. The reads are points and pages of the latest version.

| Reads/s | Commit p50 / p99 | Read p50 / p99 | Followers |
|--:|--:|--:|--:|
| 0 | 86 / 150 ms | | 2 |
| 6,000, the first reads | 84 / 146 ms | 44 / 169 ms | 4 |
| 6,000, and 12,000 more during part of the run | 89 / 164 ms | 47 / 124 and 56 / 137 ms | 11 |
| 30,000 at once, on an idle branch | Collapse, twice | | |

A read makes up to five round trips besides the get, which explains much of its median here. Its tail was not profiled;
cold blocks of new followers are the guess.

| Faults, 2,000 reads/s, resends after 0.3 s | Fault to swap | Longest stall | Slowest write | Slowest read |
|---|--:|--:|--:|--:|
| Kill, pause, graceful exit, paused follower | 631 ms (kill), 457 ms (pause) | 1,075 ms | 1,554 ms | 991 ms |
| Kill and pause, with connections opened beforehand | 308 and 353 ms | 618 ms | 1,151 ms | 554 ms |

The swap is at its roofline. The rest is not: the successor needs about 0.5 s for its backlog, which was not profiled.

## What failed

- **A step to 30,000 reads/s still collapsed.** For the first moments the branch has no followers, so 400 servers read cold
  blocks; then new followers do, thousands at a time. The store's link fills, and the committer's requests and the handshakes
  of new connections time out with the rest. Sizing by the offered rate, noticing followers within 0.2 s and refusing instead of
  falling back left few fallbacks (135 on one machine in 30 s), but did not stop the collapse. The guess was that a limit on the
  concurrent gets of reads is missing. It was wrong; [read-admission.md](read-admission.md) has the cause and the cure.
- A follower refused reads that had waited 50 ms for a thread. The simulator found that a pause of the process then
  looks like overload. It now also needs a measured load.
- A reader gave up on its followers after a fixed time. When successors failed in turn, none had appointed new ones by then,
  and the reader loaded the branch. The time now restarts with each epoch.
