# Reads that were not forwarded, and pages of the feed, passed no queue

**Found by** a model tester of overload.

**How it showed.** With three servers and ten times the queries that they could answer, about 8,500 reads timed out, and unrelated lookups took 20 s. A single server also failed commits.
1,500 clients that caught up on the feed, 7,000 dry runs and 3,000 streams each ended in timeouts too.

**Cause.** Only a forwarded read took a permit. Every page of the feed counted as a long poll, of which a server admits 4,096.

**Fix.** A read that a server runs for its own client takes the permit of a forwarded one, and a stream does so for its first batch. A dry run, the first batch of a stream that a replica has found to have more,
and a page of over 256 rows or commits take the permit of a large read. A database in a program's own process has no such limit.

**Cost.** A single server refuses reads once 192 run on each thread and another has waited 0.25 s, for example during an outage of the store.

**Open.** The later batches of a stream take no permit, because their client sets the pace.

**Tests.** `the_reads_of_the_own_clients_of_a_server_are_throttled_if_its_queue_is_full`, `only_large_pages_of_the_feed_wait_for_the_permit_of_a_large_read`,
`a_dry_run_of_a_merge_waits_for_the_permit_of_a_large_read`.
