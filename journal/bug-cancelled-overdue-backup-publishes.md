# A backup that was cancelled after it had missed its heartbeats replaced its destination

**Found by** a model tester of the operator's tools. A backup was paused for over 10 s, and `job cancel` showed `failed`. It resumed, opened another job and published.

**Cause.** Cancelling a job that has already failed only fences its write ID, and a backup had none. Its check before each attempt saw the status
`unavailable`, which asks for a retry. An overdue job in its last phase could also be cancelled, although it needs no further permission to publish.

**Fix.** The jobs of all attempts of one backup hold one write ID, which replaces that check. A cancellation is refused if its job, or a later one with that ID,
has begun to publish, overdue or not.

**Cost.** An attempt waits 10 s if the previous one could not close its job.

**Test.** `backup_that_has_missed_its_heartbeats_either_is_cancelled_or_publishes`.
