# A cold committer multiplied its own work

**Found by** model testers of progress, as three symptoms: [the retry storm](bug-retry-storm-after-failover.md), [a slow failover without standbys](bug-failover-without-standbys.md),
and refusals that [outlasted a cold start](benchmark-workloads.md#a-regression-at-full-size).

## Causes

The simulator's CPU time by kind of work showed them. Refusals were the effect, and not the main cost.

| Cause | Fix |
|---|---|
| A new committer sent up to 1,024 writes to its replicas at once. They shared the cores until they timed out, and the committer then repeated their reads: 600 to 800 failed calls in a run | It starts with 128 calls, and adds one for each fast one |
| It spread them over eight replicas, and sent each to two successors as a sample too. Ten empty caches loaded the same blocks, for 8 s instead of 3 | Four replicas, and no samples during a backlog |
| The last swap of a killed committer could land after a sender's first read of the head, and passed for a sign of life. The takeover then took 1.6 s instead of 0.5 | Only a second swap does |
| One overflow, or one sender that had refused a write before the failover, shrank the queue to the rate of the cold committer | Only a queue that has been long for 3 s shrinks. Senders no longer report an earlier overload |
| Writes that waited for their reads counted as queued, so at 1,000 a second an overload never ended | They do not count |

## Measurements

One build had a switch for each change. Each cell covers seeds 0 to 7, and each row adds to the kept rows above it.

| Variant | `busiest-servers-kill`: slowest commit, ms (limit 3,000) | `retry-storm`: p90, ms (limit 2,000); thousands of refusals |
|---|---|---|
| Before | 1,431 to 4,841; two miss | 143 to 2,331; one misses |
| The second swap | 1,723 to 3,224; two miss | 143 to 2,331; 6 to 25 |
| Two replicas, not kept | 3,450 and more; all miss | |
| No delegation, not kept | 1,276 to 2,177 | |
| The limit on calls | 1,243 to 2,958 | |
| No samples during a backlog | 1,232 to 2,689 | 149 to 206; 2 to 10 |
| Two replicas, not kept | 2,052 to 2,749 | 135 to 165; 1 |
| Four replicas | 1,524 to 2,155 | 124 to 166; 1 to 4 |
| 64 calls, not kept | 1,548 to 2,310 | |
| The changes of the queue | | 134 to 150; 1 to 5 |

The caches of these scenarios hold all the data, which is why no delegation does well. The full graph [needs it](validation-reads.md#second-decision-replicas).
The last row also lacked the senders' reaction to copies during a stall. That was kept, since these stalls are too short to show its effect.

`twofold-overload` missed its limit with 0 of 8 seeds before, 4 with four replicas, and 0 with the queue's 3 s. Its result follows the second in which a deferred checkpoint starts.
It has no cold reads, so the last fix has no effect there. `tenfold-overload` is bound by [the cost of refusals](work-queues.md#ten-times-the-ceiling), and was not attempted.

### Real processes

Three alternating runs of `zograph-bench commits --retry-timeout 5` on 32 cores, from empty caches and without LTO. Both builds have the read admission of `d45d1a47` with its first fixes.
The host withheld CPU time, most in the first pair and on the whole more before (350, 103 and 70 core-seconds) than after (155, 4 and 30), which favours the second column.

| Case | Before | After |
|---|---|---|
| A step to 40,000/s through 16 servers: p99, ms; refusals | 5,281, 1,848, 379; 81,682, 22,214, 0 | 290, 274, 642; none |
| 3,000/s and 2,000 reads/s, 400 servers, an eighth of the graph and of the cache: commits a second | 288, 1,793, 884 | 202, 2,986, 2,986 |
| 1,000/s and 2,000 reads/s on four cores, 16 servers with 8 MiB: p50, ms | 7,740, 6,764, 1,191 | 4,637, 644, 3,247 |
| The same through 4 servers with 32 MiB | 218, 171, 122 | 176, 133, 174 |
| 100/s and 3,000 reads/s on two cores, 16 servers: p50, ms | 12,994, 12,281, 6,577 | 9,907, 6,905, 7,915 |
| The same through 4 servers | 2,156, 1,076, 192 | 950, 478, 257 |

**What remains.** A cold start beside reads still overloads servers that have no cores to spare. The full graph was not measured.

**Cost.** A branch's delegated reads have half as many servers. A successor that is appointed during an overload stays cold until that ends.

**Tests.** `branch_recovers_from_a_failover_under_early_resends` and `failover_is_fast_after_the_loss_of_the_three_busiest_servers`, on eight seeds each;
`the_late_swap_of_a_killed_committer_does_not_delay_the_takeover`, `a_burst_on_a_cold_committer_does_not_shrink_the_queue`, `writes_that_wait_for_their_reads_do_not_prolong_an_overload`.
