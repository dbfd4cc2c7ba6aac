# A cancelled job of an earlier release started again

- **Found by:** A model tester of upgrades.
- **Symptom:** A server of `88436a9` was killed during a load, and a new one cancelled the job. A resend under the same write ID committed the load, once.
- **Cause:** A [cancellation](bug-cancelled-job-restarts.md) fences the ID that the job stored when it opened. Earlier releases stored only its hash, in the head.
- **Fix:** Such a cancellation stores a fence under the hash, and no job opens with a write ID of that hash. A job that is aborted for its heartbeats keeps
  the hash beside its status. One that an earlier release has aborted has none, so only `zograph status` fences it.
- **Cost:** One more lookup when a job opens.
- **Test:** `a_cancelled_job_of_an_earlier_release_does_not_start_again`.
