# A dead job counted as running after a backward step of the store's clock

- **Found by:** a model tester of leads.
- **How it showed:** The clock was corrected by an hour, and the job of a killed server held its write ID for that hour.
- **Cause:** A job was overdue only once the store's time had passed its deadline.
- **Fix:** The head has each job's timeout as a hint, and a deadline that is more than that and 3 s ahead is overdue too. Without the hint, the timeout counts as 30 s.
  Comparisons of states ignore the hint, because an earlier release drops it.
- **Cost:** Like a forward step, a backward one can abort a running job before its next heartbeat. Its client starts it again.
- **Test:** `a_dead_job_frees_its_write_id_after_a_backward_step_of_the_clock`.
