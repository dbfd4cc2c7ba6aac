# Simultaneous jobs fail although each has a lease (open)

- **Found by:** A model tester of jobs.
- **Symptom:** Half of 24 simultaneous merges, or of 20 updates, failed with `conflict`. Each attempt took under a second.
- **Cause:** Every lease was granted at once. The holders of earlier ones passed the later ones, so a job spent one plan for each of them.
- **Proposed fix, not tested:** `Sequencer::sequence_request` makes a request for a lease wait, with a new ticket, while another job has one. The job repeats a request that is `throttled`. Two Bloom filters cannot tell whether their keys overlap, so a branch would have one lease at a time.
- **Test:** `simultaneous_jobs_that_invalidate_each_other_all_land`, which is expected to fail.
