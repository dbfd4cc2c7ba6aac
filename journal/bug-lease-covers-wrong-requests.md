# A lease delayed the cancellation of its job and every drop, but no compaction

- **Found by:** A tester of faults (the cancellation), and a model tester of jobs.
- **Symptom:** The cancellation of a job waited for that job's lease, so the job committed instead. `DROP TABLE` of any table waited for any lease. A merge or update failed after six plans beside repeated `compact --drop-tombstones`.
- **Cause:** A lease was an ordinary reservation of its request's reads. Those include the job's own write ID, which a cancellation fences. A drop invalidates every evaluation, but not every plan. A compaction invalidates no evaluation, but a plan cannot catch up past dropped tombstones.
- **Fix:** A lease covers no system tree, and only drops of its own trees. It also covers a rewrite of those trees that drops tombstones which are newer than the lease.
- **Cost:** Such a compaction waits for one attempt of the job. A merge and an update depend on the whole schema, so their leases still delay every schema change.
- **Test:** `a_lease_delays_neither_a_first_lease_nor_the_fence_of_its_write_id`, `a_lease_delays_only_the_drop_of_its_own_table`, `jobs_land_beside_compactions_that_drop_tombstones`.
