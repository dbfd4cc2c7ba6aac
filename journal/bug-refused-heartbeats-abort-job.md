# A job could be aborted for heartbeats that its committer had refused

**Found by** a model reviewer of the causes of wedges, by reading the code. It was not shown on real processes.

**Cause.** While checkpoints are behind, the committer refuses every request that would extend the log, heartbeats included. After a
backlog longer than a job's timeout, the abort of the overdue job raced its next heartbeat.

**Fix.** An abort of an overdue job is refused for 3 s after a refused heartbeat. Admitting the heartbeats instead would let the head's
index of intents grow without a bound.

**Cost.** A dead job is aborted up to 3 s later after a backlog.

**Test.** `a_job_is_not_aborted_for_heartbeats_that_a_backlog_has_refused`.
