# A cancelled job of an earlier release starts again (open)

- **Found by:** A model tester of upgrades.
- **Symptom:** A server of `88436a9` was killed during a load, and a new one cancelled the job. A resend under the same write ID committed the load, once.
- **Cause:** A [cancellation](bug-cancelled-job-restarts.md) fences the ID that the job stored when it opened. Earlier releases stored only its hash, in the head.
- **Not built:** A fence by hash, which every new job would look up. It would cover only a job that is still open, since the status of an aborted one has no hash either.
- **Test:** `a_cancelled_job_of_an_earlier_release_does_not_start_again`, which is expected to fail.
