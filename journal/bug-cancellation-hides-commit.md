# A cancellation showed a failure for a write that had committed

- **Found by:** a model tester of the known issues.
- **How it showed:** A load's server was killed, and its resend committed. `job cancel` of the first job answered as if it had prevented the write.
- **Cause:** The answer was the stored status of the first job.
- **Fix:** It has the `version` and `write_id` of the commit, and the message starts with them. The state stays `failed`, since the later request may have had another payload.
- **Cost:** Two reads for the cancellation of a failed job.
- **Test:** `cancelling_an_overdue_job_keeps_a_later_commit_of_its_write_id`.
