# Cancelling an ended job in a backup ended its series of backups

- **Found by:** A model tester of the operator's tools, as a lead.
- **How it showed:** After the cancellation, which changed nothing, the next backup was refused because the copy had been written to.
- **Cause:** Every cancellation took the committer role.
- **Fix:** In a backup, where no job runs, it needs a committer only to fence the undecided write ID of a failed job.
- **Cost:** None.
- **Test:** `cancellation_of_an_ended_job_in_a_copy_does_not_end_its_backups`.
