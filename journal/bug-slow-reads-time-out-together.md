# Many slow read queries all reached their time limit

**Found by.** A benchmark of overload; a tester of progress showed it on a server.

**Symptom.** 48 clients repeated a query of 1 s on one thread. In 45 s, 7 were answered and 88 got `limit_exceeded`.

**Cause.** All queries shared the threads evenly, and the wait counted towards the time limit.

**Fix.** Queries pass through three levels by their thread time, and in each the oldest run, one task for each thread. That covers the
parallel workers of a query too. A single queue was rejected, because one endless query for each thread would block all others for 20
s. A query that would wait over 10 s is `throttled`, and so is one that reaches its limit after it has waited for a quarter of it. A
stream starts again with each batch.

**Cost.** A burst of long queries that needs 10 to 20 s of all threads used to be answered at its end. Now the first ones are answered
early, and the last are `throttled`.

**Test.** `an_overload_of_slow_reads_is_throttled_and_half_of_the_thread_gives_answers`,
`an_endless_read_exceeds_its_limit_and_does_not_block_shorter_ones`.

**Second cause.** On a real server the same load still got only 7 to 12 answers. A query's rows run in a `FuturesUnordered`, which polls only those that have been woken, and the runtime
defers the wake-up of a yield. A poll before that did no work, so it counted as a wait for the store, and the query gave its thread to the next. All ran in turn again. The unit test had no such rows.

**Second fix.** A query keeps its thread, and is not polled, until its yield has ended. The oldest long query gets one longer slice instead of several polls. The same load then got 42 answers
in 45 s, against 12 with the earlier rule (one run each, dev build). The unit test's query now runs in a `FuturesUnordered`.
