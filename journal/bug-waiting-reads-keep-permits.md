# Waiting reads keep their permits (open)

**Found by** a model tester of the read path.

**How it shows.** 250 clients that repeat a query of 7 ms make a server with one thread throttle 40% of the same token's lookups. So do 100 reads a second of a fork whose head gets no response.

**Cause.** A server's own reads take a permit since they [collapsed under overload](bug-own-reads-skip-queues.md), and keep it while they wait in the queue of queries or for the store. Before that change these lookups
were answered. It is kept, because without it lookups took 20 s under an overload.

**Left to try.** Release the permit once a query enters its own queue, and share the permits among branches.

**Test.** `test_reads_that_wait_for_one_fork_do_not_throttle_those_of_main`, an expected failure.
