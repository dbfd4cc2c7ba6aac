# A cancelled job of an earlier release started again

- **Found by:** A model tester of upgrades.
- **Symptom:** A server of `88436a9` was killed during a load, and a new one cancelled the job. A resend under the same write ID committed the load, once.
- **Cause:** A [cancellation](bug-cancelled-job-restarts.md) fences the ID that the job stored when it opened. Earlier releases stored only its hash, in the head.
- **Fix:** Such a cancellation stores a fence under the hash, and no job opens with a write ID of that hash. A job that is aborted for its heartbeats keeps
  the hash beside its status.
- **Second fix:** A job that the earlier release itself had cancelled or aborted has no stored hash. The record that opened it does, so a new job, and a
  cancellation, look it up in the log while the retained log begins in an earlier format. After that history has expired, no object has the hash.
- **Cost:** One more lookup when a job opens. In an upgraded database also one get, and during the first retention period a scan of the job statuses.
- **Test:** `a_cancelled_job_of_an_earlier_release_does_not_start_again`, `a_job_that_format_2_has_ended_does_not_start_again_once_it_is_cancelled`.
