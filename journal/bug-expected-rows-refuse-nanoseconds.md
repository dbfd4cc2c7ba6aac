# `expected_types` refused a timestamp with nanoseconds

**Found by** a model tester of the clients.

**How it showed.** A transaction with the typed rows of its own read was `invalid_request`, if those had such a result of `datetime()`.

**Cause.** The rows were parsed by the rules of a `timestamp` column.

**Fix.** Such a timestamp is compared as text. Parameters still refuse it.

**Cost.** None.

**Test.** `expected_rows_accept_a_timestamp_with_nanoseconds`.
