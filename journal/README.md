# Design journal

Each entry records one design decision: the problem, the options that were tried, their measurements, and what failed. An entry describes the code at the time
of its writing, so it can name mechanisms that have since been removed. The [manual](../README.md#documentation) describes the current product.

[`bugs/`](bugs) has a short entry for each bug, with its symptom, cause, fix and test.

## Commits

- [One swap per commit](naive-design.md)
- [Prior art: commit protocols on object stores](prior-art.md)
- [Commit latency](commit-latency.md)
- [The tail of a commit](commit-tail.md)
- [The committer's CPU, and replaced files](commit-cpu.md)
- [Staged commits](staged-commits.md)
- [Commit times](commit-times.md)
- [The checkpoint interval](checkpoint-interval.md)
- [Refused and undecided writes](undecided-writes.md)
- [The counts of a write](write-counts.md)
- [Cold reads of a large commit](prefetch.md)
- [Where validation reads happen](validation-reads.md)
- [Commits that share a counter](row-updates.md)
- [Turns for guarded writes of one row](guard-fairness.md)
- [Isolating requests in the committer](isolation.md)
- [The order of heavy evaluations](evaluation-order.md)
- [What an agent's branch costs](quiet-branches.md)

## Failover and overload

- [Takeover](takeover.md)
- [Failover in under a second](failover.md)
- [One takeover rule](takeover-rule.md)
- [Throughput and overload of one branch](overload.md)
- [Work queues, and the retry storm](work-queues.md)
- [The first answer of a new process](cold-start.md)
- [The collapse after a cold start](cold-start-collapse.md)
- [Admitting reads](read-admission.md)
- [Clients that survive a frozen server](client-failover.md)
- [Membership](membership.md)
- [Peer transport and HTTP front end](peer-transport.md)
- [Three scenarios without margin](failure-margins.md)

## Reads and caches

- [The path of a warm read](read-path.md)
- [Forwarding reads to the committer](read-forwarding.md)
- [Followers](followers.md)
- [Replicas by rank](replicas.md)
- [Pushing or pulling the log](log-distribution.md)
- [Snapshots](snapshots.md)
- [The cache](block-cache.md)
- [The shared cache](shared-cache.md)
- [The response cache](response-cache.md)
- [Reading history: the feed, row histories, diffs and verification](history-reads.md)
- [Streamed results](streamed-results.md)
- [Sharing the feed among its subscribers](feed-sharing.md)

## Storage

- [Format 3: tagged fields, and heads in several prefixes](format-3.md)
- [The upgrade to format 2](format-upgrade.md)
- [The fragment format](fragment-format.md)
- [Keys, rows and schema IDs](row-encoding.md)
- [The memtable](memtable.md)
- [Tombstones at the front of a table](tombstones.md)
- [Memory with rows of a mebibyte](wide-rows.md)
- [Generated keys](generated-keys.md)
- [Database identity](database-identity.md)
- [Exact outcomes on S3 and in a directory](store-backends.md)
- [Hedging, retries and their budgets](store-hedging.md)
- [The bucket URL and the source of credentials are chosen outside `object_store`](s3-settings.md)
- [One memory budget](memory-budget.md)
- [The memory of HTTP requests](request-memory.md)

## Branches and merges

- [Forks, diffs and merges](merge.md)
- [The exact rules of merges, diffs and deletions](merge-rules.md)
- [Totals, pages and resolutions of conflicts](merge-conflicts.md)
- [The merge of several merge bases](merge-bases.md)
- [Which merge bases a collection keeps](merge-base-retention.md)
- [Merges of selected tables](partial-merges.md)
- [Rows owned by a node](owned-rows.md)
- [Identity of tables and columns](schema-identity.md)
- [Diffs that lead from one state to the other](diff-completeness.md)
- [Reading lineage](lineage-reads.md)
- [Forks and lone commits](fork-latency.md)
- [Bursts of forks](fork-pacing.md)
- [Fork points](fork-points.md)
- [The age, owner and expiry of a branch](branch-expiry.md)
- [A catalog of names](name-catalog.md)

## Queries

- [The query parser](query-parser.md)
- [Query planning without statistics](query-planning.md)
- [Query execution: one row at a time, concurrent only when a row waits](query-execution.md)
- [Joins, reachability, counts and scans](query-scans.md)
- [Large reads: batches on cached arrays](query-batches.md)
- [Comparisons across types, and temporal values](query-comparisons.md)
- [Building an index online](query-index-build.md)
- [Index ranges that match many rows](query-index-range.md)
- [Types of query parameters](typed-parameters.md)
- [Transactions](transactions.md)
- [Large updates: a SET or DELETE as one job](large-updates.md)
- [Arrays of tables that are being written](arrays-under-writes.md)
- [Keys and indexes for `OR`, `elementId()` and `ORDER BY ... LIMIT`](planner-shortcuts.md)
- [Counting edges for each node, in tables of any size](streamed-degrees.md)
- [Search indexes](search-indexes.md)
- [`CALL zograph.diff`](diff-procedure.md)

## Loads and maintenance

- [One loop lands every job](rebase.md)
- [Sorting a bulk load](load-sort.md)
- [The memory of decoding](load-decoding.md)
- [Checking a load against concurrent commits](load-validation.md)
- [A load keeps the columns that its file omits](load-omitted-columns.md)
- [Mapping SCIP to tables](load-scip.md)
- [How a large import sees other imports](import-visibility.md)
- [CSV that is safe in a spreadsheet and loads back exactly](csv-formulas.md)
- [Compaction](compaction.md)
- [Garbage collection](garbage-collection.md)
- [Finalizing deleted branches](finalization.md)
- [What the pin of a fork or merge keeps](pin-narrowing.md)
- [A paused collector and a raised retention](retention-fence.md)
- [The rows in a stored result expire](result-expiry.md)
- [Backups](backup.md)
- [The keys of a copy contain its ID](copy-namespace.md)
- [Tasks, and the continuation of jobs](tasks.md)
- [The schedule](schedule.md)
- [Loads and background merges as tasks](load-tasks.md)

## Interfaces and access control

- [Access control and admission](access-control.md)
- [Row rights and audit logs](row-rights.md)
- [Query control](query-control.md)
- [Where a request's time goes, and its timeout](request-timing.md)
- [One implementation behind the blocking and the asyncio client](python-client.md)
- [Bolt](bolt.md)

## Testing and measuring

- [Simulation](simulation.md)
- [Load in the simulator](simulated-load.md)
- [Model check](model-check.md)
- [Merges against a model written from the manual](merge-model.md)
- [Checking the promises from outside](history-checker.md)
- [Fuzzing the decoders](fuzzing.md)
- [The emulator](emulator.md)
- [Benchmarks of indexers and agents](benchmark-workloads.md)
- [Rooflines](rooflines.md)
- [Baseline](baseline.md)
- [Measurements of single interfaces](interface-measurements.md)
- [Build time](build-time.md)
- [Rule removal](rule-removal.md)
- [Where the manual of `88436a9` contradicted itself or its goals](manual-contradictions.md)
- [The tenfold load on separate machines](separate-machines.md)
- [Measurements of earlier builds](earlier-measurements.md)
