# Probes of dead members and refusals kept full cores full

**Found by** the simulator's `restart-under-reads` and its control, and earlier by [a tester of progress](bug-mass-restart-under-reads.md).

**How it showed.** After a restart of 100 servers on three cores, nearly all reads and most commits failed for as long as the reads lasted, even if those rose gradually.

**Causes,** from counts of the calls in each second:

1. The old members stay in the list. Each new server had found about 12 of them dead, and probed each twice a second: 2,400 attempts to connect, or 0.7 cores.
2. A contended replica lowered its queue to 8 reads a thread, which mostly waited for the store. Its caches never filled.
3. A refused read was sent to a second replica, so it cost more than an answer.

**Fix.** A member that refuses a probe gets the next after 1 to 8 s. The queue keeps a fifth of its capacity. After a refusal by a contended replica, a read goes only to one that is not known to be loaded.

**Measurements,** of one build with a switch for each change. The figures are the seeds that met the limits.

| Variant | Restart: commits | Restart: lookups | Gradual rise: all limits |
|---|--:|--:|--:|
| Before | 2 of 2, and 0 of 1 a build earlier | 0 of 2 | 0 of 2 |
| No pacer; no replicas for a full queue; a quarter of the queue; contention from 3 ms (each alone) | 2, 2, 0 and 0 of 2 | 0 of 2 | 0 of 2 |
| A sender refuses for 0.25 s after a refusal; or in proportion to its refusals; or probes later (each alone) | 0, 0 and 2 of 2 | 0 of 2 | 0 of 2 |
| The backoff alone | 2 of 2 | 0 of 2 | 2 of 2 |
| The backoff, a fifth of the queue, and no replicas for a full queue | 5 of 8 | 5 of 8 | 8 of 8 |
| The same, and no second replica after a refusal by a contended one | 8 of 8 | 2 of 8 | |
| The fifth row, and a sender refuses in proportion to its refusals | 6 of 8 | 3 of 8 | |
| The fifth row, and a joining server waits once one or two replicas are dead, instead of six | 6 and 6 of 8 | 5 and 1 of 8 | |

The last two were not kept.

**Cost.** A member whose route refused connections for a while is used again up to 8 s after its return, instead of 0.5 s. One that was silent, or has restarted, is not affected.

**Left open.** With the fix, five of eight seeds met all limits after a restart. In the others, lookups were still slow or refused after 10 s, and in one the slowest commit took 7.9 s.
The p90 of commits was under 200 ms with all eight. With a gradual rise, one seed had a lookup p90 of 363 ms. The remaining cause was [further replicas with empty caches](bug-new-replicas-collapse-reads.md).

**Tests.** `members_that_refuse_calls_are_probed_with_a_backoff_until_they_answer`, `the_capacity_falls_to_a_fifth_while_threads_wait_for_a_processor_and_then_recovers`,
`latency_is_normal_if_reads_rise_gradually_after_a_restart`.
