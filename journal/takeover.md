# Takeover

The standby, which now takes over on a busy branch, is in [followers.md](followers.md). This entry is about the takeover
by any waiter, which remains. Its timers are now multiples of the base timeout in `peer/detector.rs`. [failover.md](failover.md) replaces
the back-off described here, and reruns the collapse cases.

## Problem

When a committer dies, up to 400 processes are waiting for it with stale heads. One must take the
role within a second or two, without 400 competing swaps, and without deposing a committer that is
merely slow or that only one process cannot reach.

## Design

- **Detection by the head, not by the request.** A committer with pending requests swaps at least
  every 250 ms, also while it loads its state or waits for a cold read. A waiter looks at the head
  after 300 ms, and acts when the sequence has not moved for 800 ms or 13 median put latencies,
  or for five eighths of that if the committer has also stopped answering pings.
- **A ping separates a slow request from a broken route.** After 700 ms without any response from
  the committer, requests go through the store as well, provided that the head still advances. Doing that for every slow request would
  double the load exactly when the committer is overloaded.
- **Claim first, load second.** Only the winner loads state and writes intents. The head's own
  fields follow from the intents alone, so finishing the chain needs no table data.
- **Predictable intent names.** A takeover fetches the next 9 names, 3 at a time, instead of listing.
  Missing an intent is safe, since none of its requests has been answered.
- **The new committer tells the old one.** A committer that is cut off from the store alone cannot
  read who replaced it, and its own clients would wait for the whole outage.

## The stagger

A process that swaps within about 50 ms of the winner has not seen the winning swap, and fails.
With delays uniform over a window W, N waiters fail about N × 50 ms / W times: 20 times for 400
waiters even with a whole second. The delay is therefore W × (1 + ln u / ln 400) for a uniform u,
whose density grows exponentially. The expected number of failures is then about e^(6 × 50 ms / W)
− 1 whatever N is, which is 0.8 for W = 500 ms. The uniform option was only computed, not built.

## Measured

The `latency_model` example, on the baseline: 400 nodes, 1,000 commits/s, the worst of 20 seeds.

| Committer cut off from | Longest write | Failed swaps |
|---|--:|--:|
| Everything | 1,795 ms | 4 |
| The store | 1,714 ms | 2 |
| Its peers | 2,716 ms | 0 |

The last row needs no takeover, yet was the slowest. All requests of the first 700 ms reach the
store together, and the head then kept only 640 replies; a submitter that misses its reply sends
again after 2 s. The head now keeps as many replies as the table versions leave room for, about
2,000 with 70 tables.

## The collapse of 400 waiters

With 400 servers, the emulator and the generator on one 8-core machine, an isolated committer at
1,000 commits/s often stopped the branch for good. Two guesses were wrong or incomplete
([overload.md](overload.md#the-second-limit-a-saturated-network-link)). Sampling the servers' request
counters once a second then showed the cause: **85% of their gets were hedges**.

Every waiter polled the head ten times a second and put its requests in the store. That slowed the
store, so each request was hedged up to six times, each time on a new connection. The hedge budget did
not help, since each of the 400 mostly idle processes had saved 100 tokens. The machine reached 130,000
sockets, and the generator, which holds the fault proxies, ran out of descriptors.

Each row adds to those above it. A run has five faults, and each ran on another of four machines.

| Change | Isolation: slowest write of each run | Pause |
|---|---|---|
| None | All 4 collapsed, at 120,000 to 140,000 sockets | 2.6, 2.9, 2.9 s (earlier runs) |
| An idle process saves 5 hedges | 2.9 s; 3 collapsed, at 37,000 to 49,000 sockets | Not run |
| No store route without progress of the head; polls every 250 ms | 2.4, 2.7, 4.2 s; 1 collapsed | 3.0, 3.1, 3.3 s; 1 run failed to find a committer |
| Polls are not hedged; 0.5 s of stall suffice without pings; committers have their own threads | 2.2, 2.5, 3.4, 3.4 s | 2.2, 2.2, 2.3, 2.5 s |

The changes of the last row were not measured separately. Ten takeovers with that code took:

| Step | Seconds after the fault |
|---|--:|
| The first waiter probes the intents (2 to 35 do) | 0.75 to 0.96 |
| The swap | 0.97 to 1.21 |
| The state is loaded | 1.07 to 1.47 |
| Half of the backlog of about 1,800 commits is published | 1.5 to 2.3 |

The last step is the longest: the new committer's cache is empty, and its first validations need three
gets in sequence. A standby that keeps a warm cache would remove it, and was not built.

The slowest writes still exceeded 3 s in about half of the runs. An independent check found one cause. A
successor began to load its state by asking the failed committer for the log, whenever a probe of the link
happened to be due, and held the lock of the view meanwhile. That cost 0.5 s, or up to 6 s after slow gets.
The call is now skipped on a failing link, and ends with the epoch. Ten further runs, paused or isolated, had no
write above 2.9 s.

## A committer that its peers cannot reach

Serving 375 servers through the store works, but costs a put per commit, and all of them must then
follow the log to read. A waiter cannot tell whether it or the committer is cut off, and if it took
the role wrongly, everybody would be cut off. The committer can tell: it resigns when the store brings
twice as many requests as the network, and the network a quarter of what it recently did. A rule on
the ratio alone was rejected, because with several partitions every successor would resign too.

At 2,000 commits/s on 16 machines, such a partition started a cascade: seven committers in 22 s, and the run
never reached its verdict. The replies had grown the head to 34 KB, which about 5,000 polls a second fetched,
so the store's link was full and every successor looked stalled. Three changes were made together: a new epoch
drops the replies, a partitioned process polls a larger head less often (every 100 to 400 ms), and epochs that fail within 4 s double
the timeouts, up to four times. The same run then had one handover, and a slowest write of 4.8 s.

## A successor with an empty cache

One run on 16 machines, at 1,000 commits/s and 1,000 reads/s, still had a write of 7.2 s. The first guess was that a server
on the resigning committer's own machine had claimed the role. That can happen (a test with 6 of 40 nodes on one side shows
it), but the next partition reproduced something worse. Twenty seconds after the network had healed, the branch had had eight
committers and the store was sending up to 480 MB/s. Logs of every swap and samples of each machine showed a loop:

1. The successor received 2,500 writes and as many forwarded reads at once. Its 4 cores were full, and its swaps were up to 0.55 s apart.
2. Waiters took it for stalled, and replaced it with another cold process.
3. After 3 to 4 s, 400 readers gave up and loaded the branch, which filled the store's link.
4. Senders with late replies also used the store, which each successor took for a partition, so it resigned.

| Change | Reason | Slowest write, one run each |
|---|---|---|
| None | | No recovery within 30 s |
| After a resignation, a process that could reach the committer waits 0.8 s before it claims | It hears of the vacancy first, and is as unreachable | 3.6 s (one partition) |
| A reader's timeout counts only the silence of one committer; a successor's reads wait for its backlog; only a new attempt through the store counts towards a resignation | Steps 3, 1 and 4 | 3.2 s (four faults) |
| Slow start of cold evaluations; the first head of an epoch keeps the old replies; reads pause again if the backlog returns | Below | 2.6 s (four faults) |

The machines differ in speed by a factor of 2, so the rows rank the changes only roughly, and those within a row were not separated.

**Slow start.** A cold evaluation cost about 550 µs against 250 µs warm. The profile was flat: 2,000 evaluations each waited on a future per key and
run, through three stages. Now 64 may wait at first, and each that finishes admits 8 more. By itself, on one machine with one
commit thread, the backlog was published 0.65 s after the swap instead of 0.79 s (means of 10 takeovers each; ranges 0.41 to 0.96 and 0.51 to 1.29).

**Replies.** A resigning committer has answered the oldest writes through the store, but its last head lasted 0.2 s, and
the senders poll every 0.1 to 0.4 s. Those that missed it started again, and were the slowest writes of the run.

**Reads.** Releasing all waiting reads at once, when the backlog first emptied, delayed the next commits by up to 0.8 s. Each read now checks the backlog
just before it runs. The threshold includes the size of the last swap, since at 2,000 commits/s a healthy committer always has 300 requests pending.

**Back-off.** Timeouts of four times their length broke the 3 s limit for the fourth failure in a row (3.2 to 3.6 s). The cascades had a slow store, and real
failures do not, so the second doubling now needs a poll that timed out.

**What this broke.** With four machines of three servers all cut off from each other for 38 s, the role never settled: 67 resignations
on three branches, against 15 before these changes. Each successor's own side delivered its backlog at once, which looked like a majority on the network
that then fell silent. Since each epoch restarted the readers' timeout, reads took up to 22 s, and 30 failed. A successor of a committer with store senders now
ignores its first 3 s, and any window counts towards the peak only if most of its requests came over the network. The same partition then had one resignation
per branch and no failed read. The cost: a partition in those 3 s does not move the role.

## Deciding an attempt once

A copy of an attempt can arrive by either route after any delay, and must not commit after another
copy was refused. Remembering every decision of an epoch takes unbounded memory, and forgetting by
age would make safety depend on a clock. Options:

1. Forget by swap sequence, and have attempts name the sequence they saw. Under overload the table
   fills faster than the sequence advances, so even fresh attempts would be too old.
2. Remember only refusals, since the write-ID index remembers commits. Wrong: a duplicate of a
   committed attempt could be throttled before the index is consulted, which is a false refusal.
3. Number the generations of the table itself, and have attempts name one. Chosen. A generation ends
   by size, four are kept, and an older attempt is told to start again.
