# Feed subscribers made servers refuse other reads

**Found by** a benchmark of [replicas](replicas.md#feed-subscribers).

**How it showed.** With 100 subscribers on nearly full cores, most other reads were `throttled`.

**Cause.** The subscribers all compute at each commit, which delays the messages of other reads. The pacer took that delay for a congested network.

**Fix.** An answer is no evidence of congestion if its replica is contended, or its read has waited 1 ms for a thread. Long polls are neither paced nor measured.

**Measurements.** `zograph-bench commits --servers 16 --server-threads 2 --read-rate 1000 --feed-subscribers 100` on four virtual cores, one run of 23 s each, with a switch for each change.

| Variant | Refusals | Read p50, ms | Read p99, ms |
|---|--:|--:|--:|
| Before | 55,936 | 6,734 | Failed |
| No pacer | 0 | 393 | 1,845 |
| Only the wait for a thread | 4,237 | 1,055 | 4,844 |
| Only the contention | 3,644 | 1,341 | 6,952 |
| Only the long polls | 42,308 | 4,332 | Failed |
| A limit starts only if all answers are late | 35,380 | 5,585 | Failed |
| The three parts of the fix | 491 | 814 | 3,821 |
| The same with [fewer replicas](bug-waiting-adds-replicas.md), and with refusals by senders and later probes, which were not kept | 284 | 114 | 1,488 |

**Rejected.** Deleting the pacer: it is the only protection of commits from a saturated link.

**Failed attempt.** Counting the wait for a permit as one for a thread raised the commit p99 of `a_step_to_more_reads_than_the_network_carries_is_refused_and_commits_go_on` to 1.4 s.
The figures above are from that version.

**Cost.** While the replicas' machines have no idle core, a congested network is not detected.

**Open.** Those cores are too few for 100 subscribers, whose median lag was 7 to 17 s in every variant. Each computes its own page.

**Tests.** `a_replica_whose_threads_delay_its_messages_is_not_taken_for_a_congested_network`, `late_answers_of_long_polls_throttle_no_read`.
