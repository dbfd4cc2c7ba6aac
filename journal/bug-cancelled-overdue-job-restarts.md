# A job that was cancelled after it had missed its heartbeats was started again

- **Found by:** A model tester who reviewed the fix of cancelled jobs.
- **How it showed:** The server of a load was paused for 13 s. `zograph job cancel` through another server exited with 0 and
  showed the job as failed. When the first server resumed, `zograph load` started the job again and committed.
- **Cause:** The committer, or the cancellation's own lookup, had aborted the overdue job with `unavailable`. That deleted the
  stored write ID, so the cancellation had nothing to fence.
- **Fix:** A job that fails with an error after which clients restart it keeps its write ID as long as its status. Cancelling it
  fences the ID and aborts any later job that holds it, unless the ID is decided.
- **Rejected:** A lookup that does not abort the job. The committer does so itself 1.5 s after the deadline.
- **Cost:** One row for each such job until `gc` deletes its status.
- **Test:** `cancelling_an_overdue_job_*`.
