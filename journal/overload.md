# Throughput and overload of one branch

The committer was rebuilt around credits and reservations; [isolation.md](isolation.md) has that design, and
[the last sections](#the-rebuilt-committer) its measurements. The sections before those record the first release (5d7754a).
Its senders' limits, pings, queue limits and exclusive evaluation no longer exist. The evaluation workers, the commit pool,
the early refusal and the changes to the memtables remain.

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
  an object. A process refused new writes while 4,096 of its requests were late.
- At most 16 workers evaluate small requests, and they wait when 1,024 results are queued for the
  sequencer.
- The committer's queue held 600 ms of its measured throughput, instead of a fixed count. A fixed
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
before the measurement began, and was stopped. The cause was in the design: every server that read a
branch fetched its whole log, so the traffic was the number of reading servers times the write
bandwidth. `docs/performance.md` has the run in which the checker read through 16 servers.

The 2.5 s were too close to a takeover, which takes up to 2.4 s: with a paused committer, 1,010
writes were refused and the slowest took 3.5 s. The delay became 4 s.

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

## The ceiling, and where the rest went

The figures from here on are from a 32-core virtual machine that ran nothing else, with an overload of
4 to 7 s, and are single runs unless three are given. Its host withheld between 0 and 15 cores at times,
which moves a figure by 10% and more.

A sweep with 16 servers of one thread found the ceiling at 17,000 commits/s, not the 13,600 assumed
before. The rate then fell to 14,900 at 30,000 offered, 12,100 at 61,000 and 10,000 at 131,000. The
commit thread was busy throughout, so the guess that the queue ran empty was wrong. There were two causes.

**The machine.** A cluster that committed 17,000/s fell to 8,400/s when a second, unrelated cluster on the
same machine was offered 100,000/s. An offered request costs about 100 µs in the generator and 60 µs in the
server that refuses it, so 10 times the ceiling occupies over 20 of the 32 virtual cores, which share physical
cores and caches with the committer. The generator's profile is flat, so it cannot be made much cheaper.
To separate the product's loss from this, a **control** cluster runs at the same time on the same machine,
and is offered just over its own ceiling.

**The probes of the senders.** A sender's limit ended 500 ms after a refusal, and its whole offered load
then reached the committer until the next refusal came back: about 16,000 refusals a second at 131,000
offered, more than the commits. The limit then grew with the cube of its age, and under a lasting overload
was set again before it ended.

| Offered | Limit that ends | Limit that grows |
|--:|--:|--:|
| 41,000/s | 12,900/s | 14,400/s |
| 131,000/s | 10,200/s | 12,500/s |

With all changes of this and the next sections, in three alternating runs:

| Offered | Before | After |
|---|---|---|
| 22,000/s, alone: the ceiling | | 18,400, 16,500, 19,400 |
| 38,000/s, alone | | 15,600, 13,100, 14,200: 85, 80 and 73% of that |
| 38,000/s, against a control at 18,000/s | | 90, 102 and 90% |
| 141,000/s, against a control at 15,000/s | 65, 66 and 71% | 35, 82 and 112% |

In the run with 35%, the host withheld 15 cores and the generator was 5 s late; in that with 82%, 4 cores
and 0.5 s. So 90% is reached at twice the ceiling on an equally loaded machine, and is not shown at 10 times.

## Overload on several machines

To take the generator off the committer's machine, 8 machines offered the load to 16 of 4 cores. Rates are from the servers'
counters, and these runs were not verified.

| Servers of one thread | Build | 11,000/s offered | 21,000/s | 104,000/s | Moves of the role |
|--:|---|--:|--:|--:|--:|
| 16 | With the changes above | About 10,300 | About 9,000 | About 7,300 in the first period | 2, in the second at 104,000/s |
| 64 | Before them | 10,100 | 7,200 and 6,100 | 1,700 and 750 | 9 |
| 64 | With them | 8,300 | 4,200 and 9,600 | 4,600 and 3,200 | 3 |

Each row had another committer's machine, and those differ by a factor of 2. At 104,000/s the committer's request thread was at 100%, its commit
thread at 82%, and the tunnel took another 1.2 of the 4 virtual cores. This shows a fault that one machine had hidden: a saturated committer
misses its swaps for long enough to be replaced, and its successor is cold and starts with the largest queue. The next section has the causes.

## A committer with one core

To reproduce that on one machine, the benchmark reserves one core for the committer, which lowers the ceiling to about 6,000/s,
and measures the ceiling and its multiples in one run. These are single runs of 4 to 16 s on a shared machine, where the
rate of one build varied between 4,400 and 8,100/s, so the stalls and refusals say more than the rates.

**Swaps behind peer calls.** Every peer call was a task, so a batch of replies woke thousands of them ahead of each step of a swap.
The sockets of peers also belonged to the HTTP threads' reactor: that thread took a tenth of the core for 130 requests a second.
Each connection now runs its calls in one task, and its socket moves to the commit pool. The two were measured only together.

| 64 servers, 8,000 to 60,000/s offered | Committed | Longest stall | Moves of the role |
|---|--:|--:|--:|
| Before | 3,200 to 6,300/s | 290 to 880 ms | 1 in three runs |
| After | 4,400 to 6,100/s | 170 to 620 ms | 0 in one run |

Two evaluation workers instead of 16 cut the stall from 150-250 to 140-160 ms, but also a fifth of the rate, so 16 stay. A thread
for the publisher was not built: its heartbeats would hide a committer whose other thread hangs.

**Starvation.** Nobody had measured a second client. At 300/s beside 60,000/s, a third of its writes were refused and its p99 was 6 s.
The committer's limit fell below what the first client held, all waited in one queue, and one client in 32 shared the first one's window in every sender.

| Design | The light client | Status calls beside 1,000 busy clients |
|---|---|---|
| One list | A third refused, p99 6 s | At most 1.9 s |
| A list per client, served in turn (commit `f22209c`) | None refused, p99 0.6 s | **Half timed out after 22 s**: they had one turn in 1,001 |
| Two lists served in turn, one for small shares | None refused, p99 0.3 s with two cores | At most 0.6 s |

The independent check found the fault of the second design. A window per client is no use against thousands of clients with one write
each, so a refusal then said whether its cause was the client or the sum, and the sender had a window for each.

**A takeover under overload.** A sender's limit ended after 1 s without a refusal, and a paused committer refuses nothing. The whole load
piled up, and none of it could be refused afterwards, because its outcome was unknown. Each of those writes then retried on a timer of its own.

| 32 servers, 70,000/s offered, paused committer | Committed | p99 of an answer | Unknown outcomes |
|---|--:|--:|--:|
| Pauses during the overload | 1,700/s | 25 s | 116,000 |
| The limit lasts while no answer arrives | 6,200/s | 2.5 s | 0 |
| With that, a pause just before the overload | 2,200/s | 19 s | 0 |
| An answer releases the next retry | 5,400/s | 10 s | 0 |

A limit that did not even grow without answers failed a test on a store that takes one write a second. It then grew for 1 s after each answer.

**The first second.** With all of that, 64 machines of one core still collapsed at 32,000/s, 16 times their ceiling: nothing committed for
20 s, and 124,000 outcomes were unknown. Senders had no limit before their first refusal. The likely cause, which was not measured, is
that the burst filled the committer's tunnel, through which its store requests pass too. A sender then pinged when it had more
in flight than its recent commits justified, and stopped growing while the ping was late. The same run then had no unknown outcome
and no takeover. Rejected without a run: a fixed initial window, which makes a burst on a healthy branch take five commit latencies, and a
limit on late requests, which refuses 200 workers whose large commits are merely slow.

**Too many probes.** That committer refused 2,800 requests a second for 1,700 commits: 256 windows each grew by their size plus 16
within a second, and its refusals came back late. Four busy loops on the committer's core reproduced it.

| Growth of a limit of n in its first second | Committed, two runs | Refusals by the committer |
|---|--:|--:|
| n + 16, then no limit | 1,170 and 1,310/s | 14,000 and 16,300 |
| n / 2 + 3, and on with the cube for 3 s | 2,320 and 2,100/s | 10,000 and 9,700 |

What remains is the committer's own share of the refusals. One costs about 50 µs, nearly all in HTTP/2 and the kernel, with a flat profile.
At 15 times the ceiling on 16 servers, that took 26% of the committer's core. `docs/performance.md` has the results.

| Against the code before this section | Before | After |
|---|--:|--:|
| 64 machines at 2,800, 4,500 and 22,000/s offered; one run before, means of three after | 1,910, 170 and 0/s, 12 moves of the role | 2,120, 1,940 and 1,980/s, none |
| 16 servers, two cores, 125,000/s offered, three alternating runs | 10,000, 9,900, 9,700/s | 12,200, 11,400, 10,000/s |
| The other client's p99 in those | 2.8, 2.5, 1.9 s | 0.3, 0.3, 0.5 s |
| The ceiling on 32 cores, three alternating runs | 50,400, 47,900, 41,300/s | 57,300, 48,400, 53,800/s |

The ceiling's ranges overlap, so that is no shown gain.

## An overload of large commits

Replacing a file has a ceiling near 57 commits/s on one thread, so 10 times that leaves the machine
mostly idle. It collapsed: two runs, at 500 and 700/s, did not end in 65 s. Every large request was a task,
hundreds of 15 ms each ran ahead of every step of a swap, and the queue held 192 MiB, over ten seconds of work.

| At 700/s offered | Committed | p99 of an answer | Peak memory |
|---|--:|--:|--:|
| Only the limit on bytes follows the throughput | Did not end | | |
| Only one large evaluation per thread starts at a time | 53/s | 16 s | 1,183 MiB |
| Both | 57/s | 2.5 s | 716 MiB |

Three further runs each committed 54, 57 and 51/s at 80/s offered, 67, 48 and 67/s at 125/s, and 52, 56
and 55/s at 630/s. Latency was normal 1.9 to 7 s afterwards; with 5 commits in each second, that figure is noisy.
The minimum of 32 MiB was 2.5 s of this work. A smaller one would let a single write of 16 MiB displace all other large ones.

## 50,000 commits a second

The serial stage was taken for the limit of 39,000 to 45,000/s, and prefetching alone changed nothing.
Timing the sequencer showed why: it was idle for a third of the overload. The queue's limit followed the
published rate of the last 500 ms, so after a sudden rise it was 4,096, less than the records that wait for
the store at full speed. The committer refused with idle cores, and its senders backed off. Those records now
raise the limit, unless the oldest is older than a full queue.

| 8 servers of 12 threads, 71,000/s offered | Without | With |
|---|--:|--:|
| Unpublished records raise the limit | 45,500/s | 57,600/s |
| [Prefetching](memtable.md#the-serial-stage), after that change | 53,700/s | 57,600/s |
| A checkpoint's two requests skip the queue | 1,466 MiB | 1,325 MiB |
| The flush starts before the seal is published | 1,320 MiB, 434 in memtables | 1,156 MiB, 296 in memtables |
| All changes, three alternating runs | 39,500, 40,500, 42,300/s | 47,400, 55,600, 62,200/s |
| Their peak memory | 1,456, 1,497, 1,516 MiB | 1,320, 1,357, 1,362 MiB |

A peer's message is also freed once it is decoded, which was not measured by itself. Memory is still
above 1 GiB at this rate; at 19,000 commits/s it is 740 to 810 MiB. The memtables hold two checkpoint
durations of log, at about 5 KB per commit, and the cache 256 MiB. The remainder was not attributed.

## Tried without gain

| Option | Result at 12,000/s |
|---|---|
| `MIMALLOC_PURGE_DELAY=-1`, to avoid page faults | Worse: fresh pages of the virtual machine were slower than reused ones. This is the run that collapsed |
| `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` | 436 µs of server CPU per commit against 387, on another machine of the same size |

| Option | Result at 71,000/s offered |
|---|---|
| `MIMALLOC_ALLOW_THP=1` | 55,400/s against 40,300 looked like a gain, but the host had withheld fewer cores. Repeated: 54,900 against 57,600 |
| `MIMALLOC_PURGE_DELAY=50` | 90 to 160 MiB less, but 6 to 7% fewer commits in both runs |

## Not built

- Applying a group of records to the memtables of different trees in parallel. Validation needs each
  record's rows before the next record, so it would need a second, per-group index.
- Flushing one memtable on several threads, and a smaller record than 96 bytes. Both would cut the memory at the ceiling.
- A hint in each reply that the queue is nearly full, in place of refusals. The rebuilt committer's credits are that.

## Requests that keep conflicting

A request that three optimistic evaluations could not commit ran alone, so a job or a query that
read a busy table could not starve. At first each had 2 s, and one client could stall a branch for as
long as it liked. Then each had 1 s, and they shared a tenth of the branch's time. Reservations have replaced this.

## The rebuilt committer

The figures are from a 32-core virtual machine that ran nothing else, on the `s3` profile, and are single runs unless
three are given. Every answer was verified. "Two puts" is commit `e71362f`, before staged commits.

### Neighbours

`zograph-bench neighbours --servers 4 --duration 10` with two puts, as two runs on 16 cores each. Alone, the p99 was 192 and
194 ms. No small commit was refused, and the committer never changed.

| Neighbour | p99 ratio | The neighbour's successes per second | Their p99 |
|---|--:|--:|--:|
| `large-commits` | 1.05 | 2.4 | 1.6 s |
| `wide-rows` | 1.17 | 7.4 | 0.8 s |
| `same-tables` | 1.11 | 4.6 | 0.6 s |
| `heavy-tail` | 1.04 | 52 | 0.2 s |
| `files`, 20/s | 1.11 | 20 | 0.3 s |
| `hub-deletes` | 1.31 | 3.1 | 0.7 s |
| `queue` | 1.01 | **2.9** | **12.5 s** |
| `job-claims` | 1.09 | 191 | 0.3 s |
| `guarded-row` | 1.00 | 6.1 | 0.5 s |
| `scanning-write` | 1.02 | 3 scans in all | 5.7 s |
| `slow-write` | 1.01 | 0.4 | 2.7 s |
| `slow-write-flood` | 1.01 | **0** | |
| `read-queries` | 1.07 | 10 | 6.9 s |
| `schema-changes` | 1.11 | 8.3 | 0.3 s |
| `stalled-uploads` | 1.17 | | |
| `unread-responses` | 1.04 | | |

The guarded row had about 66 wins for 64 clients: 63 of them won once or twice. In the flood, 32 queries of 1 s share two threads,
so each passes its limit of 5 s of wall time and none commits. Running the oldest first would commit some, but would put
a short heavy request behind the long ones. That was not built.

### Files that conflict

200 replaced files a second have Zipf keys, so a tenth of them and of the small commits write the same file. With 16 threads, 51 files
a second committed, and the **small** commits' p99 was 17 s. Three faults made that convoy:

| Fault | Change |
|---|---|
| A small write to the hot file waited for every earlier replacement of it, one after another | When a reservation ends, light waiters go first. They can commit at once, and the heavy ones must be evaluated again anyway |
| A request that lost to an earlier one, which no reservation stops, was taken for one that reads other keys each time, and reserved the whole tree. It also kept its reservation while it waited | Only a loss under a reservation that nothing has overtaken widens it. A waiter reserves nothing |
| A large request took its snapshot when it was admitted, and then queued in the evaluation pool. The holder of a reservation queued behind all of those | A large request waits for a free thread first, and takes its snapshot then |

They were measured only together. On a machine with twice as many busy threads as cores, at 150 files a second and 8 threads, the small
commits' p99 fell from 28 s to 1.2 s and their refusals from 55 to 0.

The first guess for the remaining limit was the backlog of the checkpoints. At `--scale 0.01` it was wrong: the pending requests grew to
300 with 3 reservations and no refusal, so the evaluations were waiting for cold blocks.

### After those changes

Commit `e2cb758` also has staged commits, and [counts](write-counts.md) a replacement's rows without lookups. No change was timed by itself.
Each period lasted 4 to 7 s. Nine neighbours were run again: their ratios were 0.76 to 1.29, with no refusal and no takeover.

| `neighbours --servers 4 --server-threads 16 --only files` | Files per second | Their p50 and p99 | The small commits' p99 |
|---|--:|--:|--:|
| `--file-rate 100` | 96 | 155 and 791 ms | 236 ms, 1.72 times |
| `--file-rate 200` | 92, until the last had committed | 196 ms and **10 s** | 223 ms, 1.37 times |

So 200 files a second at a p99 of 500 ms is missed. The likely cause, which was not confirmed on that machine: the hottest file gets 25 replacements
a second, which are evaluated one after another, and its queue grows. These runs used the default scale, and the one with 17 s used 0.01.
[commit-cpu.md](commit-cpu.md#replaced-files) has the causes that were found later.

The one-core committer, `commits --servers 16 --server-threads 1 --committer-cores 1`, never lost its role:

| Offered per second | Build | Committed per second | The second client's refused writes | Its p99 | Normal after |
|---|---|---|---|--:|--:|
| 10,000, 16,000 and 80,000 small | Two puts | 6,490, 6,560 and 3,350 | 0 | 1.2 to 1.4 s | Under 2 s |
| 10,000, 16,000 and 70,000 small | `e2cb758` | 6,290, 5,280 and 3,310 | 0 | 1.1 to 2.2 s | 1 s |
| 80, 120 and 600 files | Two puts | 25, 24 and 18 | 10, 13 and 17 | 4.3 to 5.6 s | Under 5 s |
| 50, 80 and 400 files | `e2cb758` | 35, 26 and 25 | 1, 3 and 16 | 1.8 to 5.4 s | 2.5 to 3.9 s |

With files, the second client sends files too. 90% of the ceiling is missed at 10 times the load. The committer's core also refuses a sixteenth
of the HTTP requests, which took about a quarter of it in the first release; that share was not measured again. The cases of 64 machines were not repeated.

The ceiling on 32 cores, in three alternating runs, was 48,800, 49,300 and 53,900 commits/s for the first release, and 46,900, 42,500 and 47,600
with two puts. Every upsert now looks up its key for the counts, and the sequencer validates that read; that this is the cause was not confirmed.

### The first scans of a queue

32 consumers that start together each pass the same 3 M tombstones. A scan recorded its progress every 16,384 of them, which is two time slices, so
none could continue from another. With 1,024, the slowest consumer took 1.5 s instead of 3.4 s, and 287 jobs a second were taken instead of 150
(8 s, one run each at the same time on a busy machine; the builds also differ by other commits of those minutes).

## Credits on separate machines

Commit `a7b44ab` with LTO. The committer's server had one core of a 4-core machine, whose other cores carried its tunnel. The other servers ran on two
machines of 8 cores, and two more ran one generator each: `commits --server-urls ... --rate 50 --overload-rate A,B,C --duration 42`, with periods of 6 or 8 s.
One build's rate varied by up to a third between periods of the same load, as the host and the merges did.

| Servers | Offered per second | Committed per second | Against the first | The other clients |
|--:|---|---|---|---|
| 16 | 8,000, 13,000, 60,000 | 4,840, 4,780, 3,560 | 99 and 74% | None refused, p99 0.4 to 0.5 s |
| 64 | The same | 5,320, 5,440, 4,590 | 102 and 86% | None refused, p99 0.4 to 0.7 s |
| 16 | 8,000, 13,000, 64,000, 8,000 | 6,080, 5,370, 5,240, 5,250 | 88, 86 and 86% | Not verified |
| 64 | The same | 7,450, 6,600, 5,290, 5,370 | 89, 71 and 72% | Not verified |
| 16, the first release | 9,000, 14,000, 70,000, 9,000 | 7,660, 7,270, 4,710, 7,950 | 95, 61 and 104% | Not verified |
| 16, files | 43, 58, 286, 41 | 30, 26, 23, 23 | 87, 77 and 77% | Small writes: none refused, p99 0.43 s |

The rates of the unverified runs are from the committer's counter. Where the first load is repeated at the end, it gets no more than the highest did: the first
period of a run overstates the ceiling, since it leaves its merges to later ones. Latency was normal within 2 s after small commits, and within 3 s after files.

**Where the CPU goes.** At 80,000 offered to 16 servers, the committer's HTTP thread took 37% of its core to refuse 5,000 requests a second, 68 µs each. Three fifths
of that is HTTP/2 and the socket, and a twentieth finds the branch in the body. The remainder of the core committed at its usual cost: flow control itself is not in
the profile. So the loss is the [roofline's](rooflines.md) k r / (N c), about a fifth for 16 servers at 10 times the ceiling, and a cheaper commit would raise it.
A lower priority for the HTTP thread was not built, since the other client's requests to that server would wait as long as the refusals. A body of over 128 KiB
was parsed, encoded and hashed before its refusal; it is now only skipped through. That was not timed by itself.

**The light client waited 1 to 3 s,** against 0.5 s in the first release. Its writes shared a list with all that were within their sender's credit, and the first 4,096 of an
overload are. They now have a list of their own.

The earlier collapses, one run each:

| Case | Committed per second | Takeovers | Unknown outcomes | p99 of an answer | The other clients |
|---|--:|--:|--:|--:|---|
| 32 servers, 70,000/s; the committer pauses for 5 s during the overload | 4,750 | 1 | 0 | 5.0 s | **5 of 1,000 refused** |
| It pauses 1 s before the overload | 7,540 | 1 | 0 | 3.9 s | None refused |
| 64 servers, 32,000/s; four busy loops share its core | 6,350 | 1 | 0 | 5.5 s | **6 of 1,000 refused** |
| 64 servers, 32,000/s; the committer's machine has one core, which also carries its tunnel | 2,350, against 3,050 at 5,100/s | 0 | 0 | 3.2 s | None refused |

The successor was not confined to one core. The slowest answers are those of the paused or starved server. Why the few writes were refused was not isolated.

With six cores of an 8-core machine, in alternating runs:

| | First release | `a7b44ab` |
|---|--:|--:|
| The other clients' p99 at 16,500/s | 291 and 255 ms | 165 and 167 ms |
| Committed of 40,500/s | 33,300 and 36,500 | 26,600 and 29,400 |

So where the committer's cores are the limit, its ceiling is a fifth lower than the release's; [commit-cpu.md](commit-cpu.md) has the causes.

### Violations from a leftover generator

One early run with several generators reported 25 violations in its read-back, and about 15 later verified runs none. It followed an aborted series, and the script
replaced the servers and the store but did not stop generators. The verifier derives each write's rows from its write ID and the database's dataset seed, so a generator
that still has the previous database's seed writes other rows than it expects. This was reproduced with `a7b44ab` and one server, at 100 commits a second for 8 s:

| A second generator at 50 commits a second | Violations |
|---|--:|
| Started on the same database | 0 |
| Started on an earlier database at the same address, and left running | 90: wrong rows and wrong reverse edges |
| The same, but suspended until the new database was populated | 56 |

That run's database was not kept, so the cause is shown to be sufficient, but was not observed there. Stop every generator before replacing a database.

A model tester repeated that run with one generator and 16 servers on one loaded machine, through a relay that recorded every request. Its own checker
replayed the record, and compared the log, the receipts, all 70 tables and the reverse edges; it detected a value that was changed on purpose.
Neither it, the read-back nor `verify` found a violation: once on `88436a9` with 166,641 commits, and twice on `3e8f4a2` with 89,642 and 180,013.
The generator lagged by up to 20 s at the highest rate, so the overload was milder than in the original run.

### Neighbours again

`neighbours --servers 4 --duration 10` at `28aff83` with LTO, on one machine of 8 cores: beside each of the 16 neighbours, the small commits' p99 was 0.95 to 1.22
times the undisturbed 133 ms. None of them was refused or failed. Shortly before, `unread-responses` had 1.4 to 4.5, because reads of 10 MB ran on followers' HTTP
threads for 20 to 40 ms without yielding. Since followers give large answers, it has 0.96, and 1.02 to 1.10 in three runs by itself.

### Which mechanisms are needed

Each of ten rules of flow control was switched off in turn, under the protocol tests and the simulator's. `fairness.rs` and `turns.rs` are
[one other mechanism](guard-fairness.md), which refuses nothing. No code of the first release's limits remains.

| Rule | Without it |
|---|---|
| The store route starts with 64 units; a grant keeps room for the waiting writes | A takeover floods the successor |
| Records that wait for a throttled swap do not count | A server starves on a store that takes one swap a second |
| The equal share of small writes; a limit ends with nothing in flight; a slow store's records count as queued | Only their unit tests cover these |
| The fair share; the list of excess writes; the committer's own refusal; the bound on waiting writes | Nothing failed. They now have unit tests |

None was deleted. The fair share alone lets a second sender of large writes in, and the last two are the only bounds on their queues.

## Figures of release `88436a9`

These builds preceded release `88436a9`. A commit took one store round trip instead of two, and a read of a cached, stated version none. 
[Machines](benchmark-workloads.md#figures-of-earlier-releases) S, L and C are described with the other earlier figures.

### Neighbours

`neighbours --servers 4` sends 100 small commits/s beside each of 16 disturbing workloads in turn: large commits, scanning write
queries, contended rows, stalled uploads and others. The target is 1.5 times the undisturbed p99, with no refusal and no takeover.

| Neighbour | The small commits' p99 | The neighbour itself |
|---|---|---|
| Each of the 16, on S at commit `28aff83` | **At most 1.22 times**; no refusal or takeover | [`overload.md`](overload.md) has each |
| 200 replaced files of 2,000 rows a second, whose target is a p99 of 500 ms; three runs on L at `d3f26a7` | **1.32, 1.34, 1.28 times** | p99 **225, 212, 238 ms** |
| 150 a second, if the committer has 8 cores | **1.43 times** | p99 310 ms. At 200 a second it lacks CPU, and the p99 is 7 s |

The files are `neighbours --servers 4 --server-threads 16 --only files --file-rate N`.

### Overload

The target is 90% of the ceiling at 2 and 10 times that load, and normal latency within 2 s afterwards. It is **missed**: the committer has one
core, and spends up to 37% of it on refusing its own HTTP clients. The other servers and the generator had separate machines, at commit `a7b44ab`:
`commits --server-urls URLS --rate 50 --overload-rate A,B,C --duration 42`. A build's rate varies by up to a third between periods.

| Load | Ceiling per second | At twice that | At ten times | Normal after |
|---|--:|--:|--:|--:|
| Small commits through 16 servers, two runs | 4,840; 6,080 | 99%; 88% | 74%; 86% | 2 s |
| Through 64 servers, two runs | 5,320; 7,450 | 102%; 89% | 86%; 71% | 2 s |
| Files, `--kind replace-file` | 30 | 87% | 77% | 3 s |

A second client's small writes were never refused in these runs. In two of the harsher cases of [`overload.md`](overload.md), 0.6% were.
