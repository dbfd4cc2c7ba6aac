# The log had the values of parameters

**Found by** a model tester of access control. A duplicate key appeared in the `error` field of the slow log.

**Cause.** Every error's message was logged, and messages quote keys and values.

**Fix.** A request's line has the new field `error_code`. It has the message only for `throttled`, `unavailable`,
`store_denied` and `damaged`, which describe a process or the store.

**Cost.** Only the client sees the message of any other error, including `outcome_unknown`.

**Tests.** `logs::slow_log_has_the_escaped_query_and_phases_that_add_up`.
