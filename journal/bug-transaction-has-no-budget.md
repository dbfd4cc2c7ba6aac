# Each statement of a transaction had a budget of its own

**Found by** a model tester of rights and transactions.

**How it showed.** 64 clients that sent 1,000 short reads in each transaction delayed commits by up to 22 s. 100 clients took a server with 2,048 MiB past 4 GiB.
A transaction of 400 `CREATE INDEX` ran for 20 s, and ended in `unavailable`.

**Cause.** Each statement got a new scheduler and a new position in the read queue, so none used up a time slice. Only queries enforced the time limit. The rows of earlier statements were reserved after the last one.

**Fix.** All statements run within one `SharedScheduler`, which has the time slices, the position and the time limit. The rows of each statement are reserved before the next runs. Parsing the statements yields too.

**Cost.** A transaction yields at least every eight statements. Long ones wait in the read queue, and can be `throttled` like a long query.

**Tests.** `short_statements_share_the_time_slices_of_one_read`, `rows_of_a_statement_are_reserved_before_the_next_one_runs`, `schema_statements_count_against_the_time_limit`.
