# Delayed queries built the arrays of whole tables, and so delayed the next ones

**Found by** a model tester of load and overload.

**How it showed.** After a store outage of 3 s, aggregations of 7 ms timed out for as long as they kept arriving. After a pause of 4 s, replicas
built arrays again and again, used all cores, and refused point reads.

**Cause.** `AdaptiveRun::run_rows` counted elapsed time as work, also in an outage or behind a backlog. A delayed query therefore changed to arrays.
The next commit made them useless to others, and the build delayed later queries, which then built too.

**Fix.** `StoreWaits` counts only waits for the store, each for at most the 25 ms of a healthy get, divided by the reads in flight. So no delay makes
a query cost more than it does on a healthy store.

**Rejected.** Counting no wait at all would leave a query with many cold reads on single rows until its time limit.

**Cost.** On a store whose gets always take over 25 ms, such a query changes to arrays later in proportion.

**Tests.** `a_small_aggregation_that_waits_for_its_thread_builds_no_arrays`, `a_wait_counts_up_to_its_duration_on_a_healthy_store`.
