# A resend ends the lease of its own job

- **Found by:** A tester of faults.
- **Symptom:** A contended update that had fallen back to a job failed after six plans if its client resent it, as the manual asks after `write_in_progress`.
- **Cause:** Any write with the job's write ID took the lease's ticket. The refusal of the resend asked for no new plan, and so ended the lease.
- **Fix:** The lease of a job passes only to writes of that job.
- **Cost:** None.
- **Test:** `a_resend_does_not_end_the_lease_of_its_job`.
