# An overload of write queries failed with `limit_exceeded`

**Found by** a model tester of progress under overload.

**How it showed.** Write queries of 0.2 s arrived at five times the committer's capacity. 547 of 676 got 413 after 5 s, with a message
that blamed the query. Clients do not resend a 413.

**Cause.** A query's clock starts in its first poll, on the committer's threads. The timer that measures queueing was created later, on
the evaluation threads, and counted its wait for the first slice as evaluation.

**Fix.** The timer starts in the queue phase, when the evaluation leaves the committer's threads. A query whose clock starts after that
wait, as that of a large payload does, ignores the queueing before its start.

**Cost.** None.

**Test.** `the_wait_for_a_thread_does_not_count_towards_a_time_limit`.
