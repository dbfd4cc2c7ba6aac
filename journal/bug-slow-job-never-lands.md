# A job whose attempts take over 10 s never lands

- **Found by:** A model tester of jobs.
- **Symptom:** An update of 250,000 rows on a slow store failed after six plans, beside one writer that committed once a second.
- **Cause:** A lease lasted at most 10 s, so such a job took none.
- **Fix:** The job renews its lease every 3 s, for up to twice the time of its last attempt. The writes of its keys are `throttled` instead of waiting. The lease of a killed job still expires within 10 s.
- **Cost:** The writers of those keys are refused for one whole attempt, however long that takes. Cancelling the job ends that.
- **Test:** `a_job_is_serialized_after_concurrent_commits`, which used to accept the failure.
