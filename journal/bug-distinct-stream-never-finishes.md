# A stream with `DISTINCT` never finished behind a proxy (partly open)

**Found by** a model tester of the documented gaps.

**How it showed.** Behind a proxy that cuts connections after 30 s, each continuation of a stream that computes for 60 s was cut at about the same row.

**Cause.** Only a query whose rows each depend on one scanned row continued at a key, and every `DISTINCT` was taken to relate different scanned rows.

**Fix.** A `DISTINCT` whose columns include the scanned node or its primary key relates only the rows of one node, so such a stream has checkpoints.

**Still open.** Any other `DISTINCT`, an aggregation, a sort and `rand()` need the earlier rows, so a continuation computes them again. A fix must store the result or keep the query running without its
client. The first makes a read write to the store, which a backup's server cannot; the second needs the continuation to reach the same server. Neither was tried.

**Tests.** `each_kind_of_source_has_checkpoints`, and the expected failure `a_continuation_with_random_values_does_not_compute_the_delivered_rows_again`.
