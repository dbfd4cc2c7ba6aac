# After a restart, new replicas overloaded cores that had just recovered

**Found by** the simulator's `restart-under-reads`, which met its limits with five of eight seeds, and its control, with seven.

**How it showed.** Lookups were fast about 8 s after the restart, and slow or refused again from the 10th second.

**Cause,** from a log of each replica's demand. One of the two replicas had a freer core, and one window in which it exceeded its target doubled the replicas. The new ones had empty caches, and filled the other cores.
A replica that was loading the branch took no samples of its contention, so it could do the same in the first second. In those seconds the senders also made 1,800 gets of the head a second, for reads that were then refused.

**Fix.** No replica is added while any reports contention, which senders pass on, and a replica samples that at each arrival. Without a full queue, two consecutive windows must need the new ones, and the target is 50% of the threads instead of 40%.
With a full queue a window takes 0.25 s, so that a step is still served without refusals. A refused read prefers a replica that is not full. [Senders refuse the excess](bug-refused-reads-fill-cores.md) themselves.

**Measurements,** from builds with switches. The figures are the seeds of the restart that met all limits.

| Variant | Seeds |
|---|--:|
| Before | 5 of 8 |
| Refusals by senders, and a second try on any replica that is not full | 3 of 8 |
| The same, and only the first two replicas may add others | 3 of 8 |
| The same, and none are added above a moving average of the contention | 2 of 8 |
| Refusals by senders, and none are added within 10 s of contention | 8 of 8 |
| Refusals by senders, and none are added while any replica is contended | 10 of 12 |
| The same, with samples at each arrival | 9 of 12 |
| The same, with two consecutive windows | 27 of 28 |
| That without the contention of other replicas | 17 of 24 |
| **The fix,** with all parts, and with senders that confirm each commit in their own store | 15 of 15, and 15 of 15 of the control |

The wait of 10 s was not kept, because it only moves the new replicas past the measured period.

**Cost.** A replica on a busy machine keeps the branch from getting more, although other machines may be idle. On four shared cores, 100 feed subscribers had 4 or 8 replicas instead of 16,
and in two of four runs over a tenth of the other reads were refused; with 16 nearly none were (development profile).

**Tests.** `latency_is_normal_soon_after_a_restart_under_reads` and `latency_is_normal_if_reads_rise_gradually_after_a_restart`, each on eight seeds; `one_hot_key_is_spread_over_a_growing_set_of_replicas`.
