# Limits of the clients delayed calls to a healthy server

**Found by** a model tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a proxy's restart, hundreds of guarded commits failed | Only successes refilled the retry budget | Every final refusal does too, in Python and Rust | `test_conflicts_refill_the_retry_budget` |
| Beside 1,500 long polls, a write took a minute | They shared the 512 connections of `AsyncClient` | Long polls and probes do not count, and a stream only until its headers arrive | `test_long_polls_take_no_connection_from_writes` |
| A frozen server delayed `run_transaction` until the timeout | Python did not hedge that endpoint | It does | `test_a_slow_transaction_gets_a_copy` |
| MCP took tens of seconds to shorten 1,000 results | Each round shortened one list, and serialized all | A round shortens every list of similar size | `similar_results_of_many_statements_are_shortened_together` |

**Cost.** An `AsyncClient` needs a file descriptor for each long poll. The first fix also exempted streams, and 3,000 at once then used up all descriptors (`test_streams_wait_for_a_connection`).
