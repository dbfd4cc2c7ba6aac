# Work queues, and the retry storm

## Problem

Clients that resent every 0.3 s kept a branch collapsed. [A limit on the copies](bug-retry-storm-after-failover.md) had passed 3 of 12 runs. The
[simulator](simulated-load.md) showed why. Its figures here are from seed 0 unless a range is given, and one run can differ from the next by a tenth.

| Scenario | Before |
|---|---|
| `twofold-overload` | 991 commits/s of 2,643, with 15,600 replays for 21,700 commits |
| `tenfold-overload` | 8 commits/s, and 3 takeovers for one kill |
| `retry-storm` | No commit in the 16 s after the fault. The storm began 2 s **before** it |

The committer's queue held 4,096 writes, or 1.6 s of its work. Under overload that queue is always full, so every admitted write outlasted the resend delay, and drew copies.
These took its room, its threads delayed the publisher, and the stall brought takeovers and requests through the store.

**A queue that never drains buys no throughput.** A server must answer or refuse a write before its client's timer fires, since only a refusal carries `Retry-After`.
It cannot know that timer, but a copy shows that it has fired, as a lost packet shows a full router.

## What was built, in order

| Step | `twofold-overload` | `tenfold-overload` | `retry-storm`, p90 after 15 s |
|---|--:|--:|--:|
| Before | 37% | 0% | Never |
| Copies shrink the queue to 60 ms; senders stay limited across a failover; a thread for the publisher; dropped calls are cancelled | 76% | 56% | 2,126 ms |
| Evaluations that wait for a replica or the store do not count as queued | 77% | 51% | 1,115 ms |
| Checkpoints and merges leave the committer's threads, and their puts are not hedged early | 61% | 45% | 156 ms |
| They wait during an overload, until the log has twice its usual length | 83% | 66% | 149 ms |
| Three times that length; a few spare units for each sender | 92%; with eight seeds 89.6 to 103% | Not run | 156 ms; see below |

The wrong guess after the first step was that the successor waited for cold reads. A list of its long polls showed 2 s of encoding checkpoints, each two or three times for its hedges.
(The simulator runs blocking work on the calling thread, although it has a pool for it. So it overstates that stall, but not the CPU time.) Moving the work away halved the rate
for 6 s instead, because it then had half of the only core.

**Deferring that work is a loan.** The scenario's reference period of 3 s contains almost none of it, so neither figure is a sustained ceiling: while checkpoints and merges run, the same
core commits 1,600 to 2,100 a second. The deferral was kept because most overloads are a backlog that ends. Refusals in `retry-storm` ended 5 s after the fault with it, and 12 s after without.
The factor of three was chosen after two had missed the limit, and is the largest that stays below the log length at which large writes are refused.

Each part switched off alone, at the fifth row:

| Without | Result |
|---|---|
| Any reaction to copies, and the limit across a failover | **1%** at twice the ceiling |
| Only the limit across a failover | 89% and 71%: no gain, since this failover takes 0.2 s |
| The sender's own detection of a copy during a stall | No change in `retry-storm`, whose senders are limited before the fault |
| The publisher's thread | 87%. At the second row it was 39%, against 76% |
| Cancellation | 95%. It costs a message, and these clients abandon writes that would have counted |
| Four workers a thread instead of 16 | 90%: no gain shown |
| Not counting waiting evaluations | Refusals in `retry-storm` last 2 s longer |

Differences between 83 and 95% followed the second in which the checkpoint began. So the reaction to copies is the fix. The two rules of the sender are for long stalls, and no run has isolated their gain.

## What remains of the storm

`retry-storm` recovers with six of eight seeds. With one the p90 is 3.4 s, and with one the branch stays at 300 to 550 commits/s of 700. There the successor's core is full, and it gets only a fifth of it:
23 other servers share that core, and refuse a growing backlog once a second. Writes then take 0.3 s although its queue is short.

| Tried with that seed | Result |
|---|---|
| A least queue of 128 or 256 | No recovery |
| A least queue of 24, which counts waiting evaluations too | About 700/s after 6 s, but no recovery in time |
| The same only while copies continue | 2.2 s, and the other failing seed recovered. But two others rose to 1.2 and 4.2 s, so it was not kept |

A `Retry-After` that grows with the backlog would bound the cost of refusals. The simulator's clients ignore that header, so it could not be judged there.

## Ten times the ceiling

With 16 servers the committer's one core also refuses 1,500 HTTP requests a second, at about 170 µs each in the model. That is the [roofline's](rooflines.md) k r / (N c), and leaves 80%.
With the last variant above, four seeds kept 81 to 86%, and latency was normal within 2 s.
No flow control changes it, because the cost is paid before the request is seen. A lower priority for the request threads would leave that server's clients without an answer, and was not built.

## Real processes

Builds without LTO, on four cores of a machine with a load average of 20 to 90. Eight servers with one thread shared them with the generator and the emulator.
`zograph-bench commits --servers 8 --server-threads 1 --rate 50 --overload-rate 10000 --resend-delay 0.3 --retry-timeout 3 --fault kill --fault-duration 12`, in alternating runs without a violation:

| | Before | After |
|---|---|---|
| Commits a second during the overload | 2,933, 3,565, 3,346 | 7,831, 6,964, 5,952 |
| p99 of an answer, ms | 9,173, 6,951, 8,957 | 370, 345, 377 |
| Seconds until latency was normal | 7, 6, 7 | 0, 0, 0 |

An earlier run at 8,000/s, beside a build, committed 4,928. The ceiling was not measured by itself, and four cores cannot offer ten times it.

| Case | Result |
|---|---|
| `test_resends_after_failover_do_not_collapse_branch`, five runs | Of about 100 commits after the fault, 0, 0, 5, 6, 0 were refused |
| `test_high_rate_on_cold_caches_causes_no_takeover`, three runs | No takeover. But 77, 81 and 0% of the commits were refused: two cores barely carry that load |
| 1,000 commits/s on empty caches, an eighth of the graph, 16 servers, one run each | No refusal before or after. The slowest commit took 3.3 and 2.7 s |
| A client leaves a long query that another server runs | It stops within 0.5 s, and ran on for over 4 s before. A write query stops after 1.5 s |

A cold start is still refused once a write has waited 3 s, or 4,096 wait. Shortening its first seconds is the remaining fix; a longer queue is not.

## One queue

`FairQueue` orders waiters by priority and client, and `WorkQueue` makes permits of it. A class below its eighth may exceed the capacity, so no resource idles for a reserve, and no class
waits for another's holders. It replaced the semaphores of the store, and the committer's four lists. A list for each client [had failed](overload.md#a-committer-with-one-core) because status calls
got one turn in 1,001; they now have a class.

The adaptive limit on cold evaluations protected the publisher, which now has its own threads. A constant of 96 a thread replaced it. The sequencer stayed with the evaluations: it has nothing to do without them,
and on the publisher's thread the reference rate was 2,991 instead of 3,058.

Two schedulers remain: `run_queue.rs` for heavy evaluations, and `read_queue.rs` for long queries. Both preempt after each slice and predict waits from thread time. Merging them into `FairQueue` needs a client's rank to
count used time, which sharing CPU among tokens needs too. The byte limits of peer connections are still semaphores, and a request's memory is still a task-local of its own.

## Cancellation

Dropping a future already stopped local work, so only peer calls needed a message. A queued write is settled as `Expired`, which is recorded like any decision, so no late copy of that attempt commits.
A heavy evaluation gets 2 s more. Otherwise a client whose timeout is shorter than its write would restart it for ever, where it used to join it.

## One retry budget

The shared cache [had its own](shared-cache.md), because its hits would keep a common one full during an outage of the store. They now earn nothing while the store's hedges and retries cost more than its successes earn.
The budget still grows by 10 tokens a second up to its reserve, or nothing would probe a store that has recovered. A client without tokens waits for its turn instead of failing, so a short outage still fails no call.
The emulator's proxy never resends, and needs no budget.
