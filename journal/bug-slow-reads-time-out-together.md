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

**Open.** On a real server the same load still gets only 7 to 9 answers in 45 s, and the other queries are `throttled`. The cause is not known, and no fix was tried.
`test_overload_of_slow_queries_leaves_a_quarter_of_the_thread_for_answers` shows it.
