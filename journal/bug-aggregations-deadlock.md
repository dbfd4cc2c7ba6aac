# Concurrent aggregations deadlocked

**Found by** a model tester of load and overload.

**How it showed.** Concurrent aggregations of a few milliseconds each stalled every such query of an idle server for 10 to 20 s.

**Cause.** `Workers::run_future` waited for a worker's permit inside the query's main task, which runs only while the `ReadQueue` admits it. The
semaphore gave its permits to suspended main tasks, while the workers that held the first positions of the queue waited for a permit.

**Fix.** `run_future` has a task of its own, so no suspended task receives a permit or the lock of a build. The same mistake had a second form: a
query that had used its time slice and then waited for the store kept its position in the queue. It is now woken once more, and releases it.

**Cost.** One task for each table whose arrays a query loads. A request's timing counts that load as `store`, as it did for the other workers.

**Tests.** `a_query_that_is_not_polled_keeps_no_permit_from_other_workers`, `a_read_that_waits_for_the_store_after_a_full_slice_blocks_no_other`.
