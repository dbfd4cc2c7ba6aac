# A light client was refused just after a takeover

**Found by** `a_light_client_is_not_refused_during_a_takeover`, when [another change](bug-retry-storm-after-failover.md#refusals-took-the-committers-core) drew further random numbers.
Without that change 3 of 80 seeds failed, and with it 4.

**How it showed.** During an overload by 12 clients, a client with 20 writes a second got `throttled` when the committer was replaced.

**Cause.** A light client's write that finds its reserve in use may wait, while the waiting writes are under twice the credit. A new epoch resets the credit to 8, and all writes that were in flight
wait again, because their outcome is unknown. 118 of those counted against a bound of 16. The writes that were already waiting are judged again too, so 28 that the old credit had admitted exceeded that bound.

**Fix.** Repeated attempts do not count. The earlier credit has already bounded them. And the bound follows the last credit that a committer has granted. The first part alone left seed 36 failing.

**Failed attempt.** Counting only the waiters of light clients changed nothing: 40 of the repeated attempts had passed for light at the start of the overload.

**Tests.** That test, and `a_new_epoch_keeps_the_backlog_of_light_clients`.
