# Waiting reads keep their permits

**Found by** a model tester of the read path.

**How it showed.** 250 clients that repeat a query of 7 ms made a server with one thread throttle 40% of the same token's lookups. So did 100 reads a second of a fork whose head got no response.

**Cause.** A server's own reads take a permit since they [collapsed under overload](bug-own-reads-skip-queues.md), and keep it while they wait in the queue of queries or for the store. So reads that
waited for one thing held all permits for seconds. Before that change these lookups were answered.

**Fix.** The reads of one branch and class form a group, and its lookups in the latest version another. If the queue is full, a group of lookups may take half of the permits that other groups hold in it, as an excess.
A further group gets half of the remainder. A group that has filled the queue gets none, so an overload of one kind of read is refused as before. A forwarded read says whether it is a lookup,
and its sender counts the refusals of lookups separately.

| Test, with one thread | Before | After | `d45d1a47` |
|---|---|---|---|
| Lookups of `main` beside a fork that hangs | 78 of 106 throttled | 0 of 110 | 0 of 135 |
| Lookups beside 400 clients of one query | 13 of 13 | 0 of 18 | None |
| `RETURN 1` beside those clients | 14 of 16 | 13 of 16 | None |

**Failed attempt.** Every group had such an excess at first. A model tester then overloaded one thread with queries of 20 forks, and got 81 answers instead of 463. Twice as many queries ran as their own queue
admits, and that queue refuses a query only after its first 5 ms, so refused queries took the thread.

**Not built.**

- *A fair order among branches.* No permit is released while its holder hangs, so no order helps. And a token that reads many forks would get many turns.
- *A queue for each branch before the common one.* One token that reads many forks would reduce the share of another token's branch.
- *Releasing the permit when a query enters its own queue.* The first 5 ms of a query pass that queue, so only the permit bounds that work.

**Cost.** If the lookups of several groups overload a server, it runs up to twice as many at once.

**Open.** A query's cost is unknown when it is admitted, so a cheap one of any branch waits for the permits of the queued ones, or of a fork that hangs. So it does for [reads at a time](bug-read-at-time-trusts-silent-committer.md) on a store that refuses puts, which each wait 5 s: a model tester had half of the queries throttled beside 45 of those a second. And a burst beyond a group's excess waits in the full queue, or is refused.

**Tests.** `test_reads_that_wait_for_one_fork_do_not_throttle_those_of_main`, `test_queued_queries_do_not_throttle_cheap_reads`, `lookups_are_answered_while_other_reads_hold_all_permits_of_the_replicas`,
`queries_that_hold_all_permits_do_not_delay_the_lookups_of_any_branch`, `the_queries_of_many_branches_get_no_excess_permits`, `each_further_group_gets_half_of_the_remaining_excess_permits`. The case `query` of the second is an expected failure.
