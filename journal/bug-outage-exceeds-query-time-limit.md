# A store outage made a one-row query `limit_exceeded`

**Found by** a model tester of the core.

**How it showed.** A `MERGE` or a transaction that read an uncached row during an outage of 6 s got 413, which blamed a table scan. No client resends that.

**Cause.** The 5 s of a write query include its waits for the store, and every expiry was reported as the query's fault.

**Fix.** The answer is `unavailable` if the query did no work for a quarter of its limit at a stretch, and the store has returned an error meanwhile.
Either alone would not do: a large update must still become a job on a store that fails a few requests, or that is slow.
That missed a store that does not answer at all, whose first error comes after 10 s. So a stall of half the limit counts without an error.
Another model tester found the same answer to a read during a stall of 25 s, so reads follow the same rule. One that has changed to batches is still `limit_exceeded`, since its own task does no work meanwhile.
Blaming the store for it after any error made clients repeat queries that were only too large, as a third tester found. Its workers would have to report their progress.
A poll that finds nothing to do no longer counts as work.

**Cost.** A query reads the clock at each poll.

**Test.** `write_query_that_waits_for_a_failing_store_does_not_exceed_its_limit`, `read_query_that_waits_for_a_failing_store_does_not_exceed_its_limit`.
