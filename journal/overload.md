# Throughput and overload of one branch

## The first limit: a collapse

The baseline took 12,000 commits/s at a p99 of 290 ms on one 8-core machine that also ran the
generator and the emulator. In one run at that rate, with an allocator setting that made page faults
slow, it fell to 2,759 commits/s with a p50 of 43 s, and never recovered. Puts per commit rose from
0.006 to 0.65, and the profile showed the code that waits for late replies. The simulation cannot
find this, because CPU is free there. Three mechanisms fed each other:

1. Every request older than 300 ms polled the head, and woke on every new head, by itself.
2. After 700 ms of silence every such request also put an object of its own in the store.
3. Every admitted request was a task. Up to 24,576 of them queued ahead of each step of a swap, so
   the head stalled and waiting processes had reason to take over.

The fixes were made together, so their gains are not separated:

- All late requests of a process share one watcher, and one outbox that puts up to 256 attempts in
  an object. A process refuses new writes while 4,096 of its requests are late.
- At most 16 workers evaluate small requests, and they wait when 1,024 results are queued for the
  sequencer.
- The committer's queue holds 600 ms of its measured throughput, instead of a fixed count. A fixed
  count is 0.5 s on a large machine and several seconds on a small one.

| 8 cores, 4 servers, one run each | Before | After |
|---|---|---|
| 12,000/s with slow page faults | 2,759/s, p99 56 s | 11,954/s, p99 531 ms |
| 15,000/s before, 16,000/s after | 14,072/s, p99 2,452 ms | 15,984/s, p99 615 ms |

## The second limit: a saturated network link

With 400 servers on 16 machines whose traffic passed through user-space tunnels, 5,000 commits/s
collapsed without any fault, although 4 servers had delivered 34,000/s to one committer over the
same tunnels: 400 connections cannot coalesce their packets. The queue was in the network, where the
committer cannot see it, and the limit of 4,096 late requests per process was no limit for 400.

| Change | Reason |
|---|---|
| A sender with no answer for 2.5 s, or with an answer that late, cuts its window to as few as 4 | Only the sender sees a queue in the network |
| A refusal limits the sender for 500 ms, not 100 | The probes of 400 senders were 4,000 requests/s |
| The stall timeout follows the latency of gets too (since removed) | Takeovers followed each other every few seconds while the store was slow for everybody |
| The committer sends a follower at most 1 MiB | Cold followers each took about 12 MB through the link that every commit needs |

With the first and third change, 2,000 commits/s with faults and the history checker reading through
all 400 servers still failed: 7% of the writes never committed in 90 s, and the p50 was 53 s. No
promise was violated. With all four, the same set-up saturated the store's tunnel at about 40 MB/s
before the measurement began, and was stopped. The cause is in the design: every server that reads a
branch fetches its whole log, so the traffic is the number of reading servers times the write
bandwidth. `docs/performance.md` has the run in which the checker read through 16 servers.

The 2.5 s were too close to a takeover, which takes up to 2.4 s: with a paused committer, 1,010
writes were refused and the slowest took 3.5 s. The delay is now 4 s.

The third change was a mistake. With 400 servers on one 8-core machine and a paused or isolated
committer, four of five runs then collapsed, where two of two had passed. In one, the takeover came
after about 35 s. The likely loop: the waiting processes' own polling slowed their gets, which
lengthened the timeout. With that change removed, and the polling of those processes slowed to 100 ms,
five of six runs recovered, and five of eight more with an isolated committer.

In the others each server held 100 to 180 descriptors within seconds of the first fault, and the
generator had reached its limit of 20,000. The guess was the takeover's probes, up to 48 gets in each
of hundreds of processes. With at most 9, a paused committer delayed writes by 2.6 to 2.9 s instead
of 2.6 to 3.5 s (three runs each), but with an isolated one the same three machines collapsed again.
So the guess was wrong or incomplete. [takeover.md](takeover.md#the-collapse-of-400-waiters) has the
cause, and [read-forwarding.md](read-forwarding.md) the remedy for the traffic.

## Where the committer's time goes

A profile at 12,000 commits/s, about 250 µs per commit of 10 rows (17 entries with both edge
directions, the write ID and the log), was flat and dominated by cache misses:

| Part | Share | Runs |
|---|--:|---|
| Decoding, applying and checking the mutations | about 30% | In parallel |
| Checkpoints and merges | about 20% | In parallel |
| Kernel: sockets, scheduling, page faults | 16% | In parallel |
| Sequencer: validating reads, inserting into memtables | 10% | **Serially** |
| Compressing intents | 4% | In parallel |

The serial 25 µs put the limit near 40,000 commits/s on any number of cores. The store is far from
its limit: the rate of puts does not depend on the rate of commits, and 50,000 commits/s are about
85 MB/s, spread over several concurrent puts.

Three changes followed, again measured only together:

- A check that an endpoint exists is still valid if its tree has had no deletion since. That
  replaces most hash lookups of the sequencer with one comparison.
- Another task frees the read sets and requests.
- A checkpoint sorts keys by 15 cached bytes at a time, instead of comparing keys scattered in memory.

With 70,000 commits/s offered to 8 servers on 32 cores, the committed rate went from 29,600, 30,200
and 32,000 (the baseline) to 32,100, 45,500 and 50,100, in alternating runs. The host delayed the
virtual CPUs by 75 s in total during the slowest of those. What remains serial is the 17 memtable
inserts, about three cache misses each.

## Far above the ceiling

With one thread per server and 8 times the ceiling offered, a committer spent its thread on parsing and refusing
its own HTTP requests. Two changes followed: committers and their peer connections got a thread pool of their
own, with its own connections to the store, and a server that is shedding reads only `branch` from a body before
it refuses. On 32 cores, with 111,000 commits/s offered, in three alternating runs:

| Servers | Before | After |
|--:|--:|--:|
| 4 | 361, 1,594 and 1,972/s | 13,314, 11,755 and 14,835/s |
| 16 | 3,741, 5,417 and 6,277/s | 12,117, 12,097 and 10,596/s |

The second pool is also a second core for a server with `--threads 1`, but at 14,000/s offered it gained only
a tenth. On 8 cores, with 4 servers and 61,000/s offered, the pool alone gave 5,700 and 5,900/s, and both changes
3,500 and 5,200/s: the machine and its generator were saturated, so the gain of the early refusal by itself is
not known. With 41,000/s offered there, both gave 9,600/s, against 10,300/s at 13,000/s.

## Tried without gain

| Option | Result at 12,000/s |
|---|---|
| `MIMALLOC_PURGE_DELAY=-1`, to avoid page faults | Worse: fresh pages of the virtual machine were slower than reused ones. This is the run that collapsed |
| `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` | 436 µs of server CPU per commit against 387, on another machine of the same size |

## Not built

- Applying a group of records to the memtables of different trees in parallel. Validation needs each
  record's rows before the next record, so it would need a second, per-group index.

## Requests that keep conflicting

A request that three optimistic evaluations could not commit runs alone, so a job or a query that
reads a busy table cannot starve. At first each had 2 s, and one client could stall a branch for as
long as it liked. Now each has 1 s, and they share a tenth of the branch's time.
