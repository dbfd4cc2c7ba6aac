# Simultaneous jobs fail although each has a lease

- **Found by:** A model tester of jobs.
- **Symptom:** Half of 24 simultaneous merges, or of 20 updates, failed with `conflict`. Each attempt took under a second.
- **Cause:** Every lease was granted at once. The holders of earlier ones passed the later ones, so a job spent one plan for each of them. A lease also reserved nothing while its own commit waited for another.
- **Fix:** A job that has failed under its first lease asks for an exclusive one, which waits until all others have ended. New leases then wait behind it, so it does not starve. A lease keeps its reservation while its commit waits.
- **Rejected:** One lease at a time. A contended job would wait for any long job of unrelated rows. Two Bloom filters cannot tell whether their keys overlap, and neither names what its job writes.
- **Cost:** Such jobs commit one after the other, each after four failed plans. A job that fails under its lease for another reason also waits for unrelated leases.
- **Test:** `simultaneous_jobs_that_invalidate_each_other_all_land`.
