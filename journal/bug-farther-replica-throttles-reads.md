# A longer route counted as congestion for ever

**Found by** a model tester of load and faults.

**How it showed.** After a failover to a replica that was 25 ms farther away, a server refused all but 20 reads a second.

**Cause.** The pacer took any transit time above the least one for queueing. That minimum was one value for all replicas, and never rose.

**Fix.** Each replica's route has an extra time above the minimum. Its first answer sets that if the network has been idle for a second. If the delay
stays constant for 2 s at the lowest rate, the sender is not its cause, so it ends its limit and takes the last delays for the extra times.

A tester of that fix showed that one farther replica of two still caused 70% refusals: about every second period had mostly late answers, and the delay was never constant.
So no period counts as congested while the last answer of any replica, within a second, has not queued. A queue in front of only some replicas is therefore not limited.

**Failed attempts.** A separate minimum for each replica hides part of a queue that exists at its first answers. In
`a_step_to_more_reads_than_the_network_carries_is_refused_and_commits_go_on`, the commit p99 was 815 ms if it started at the first transit time. With
the previous answer's delay subtracted, 48 commits went through the store, and 12 if it started at the least minimum of the others.

**Not tried.** Deleting the pacer, which is the only protection of commits from a saturated link.

**What remains.** If the routes to all replicas become over 15 ms longer, or the only one is farther and first answers on a network that is not known to be idle, reads are refused for about 3 s.

**Tests.** `a_failover_to_a_farther_replica_throttles_no_read`, `reads_recover_after_the_route_to_their_replica_has_become_longer`,
`one_farther_replica_of_a_busy_branch_throttles_no_read`.
