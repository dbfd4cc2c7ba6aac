# A contended merge answered `outcome_unknown` without a job

- **Found by:** A tester of simultaneous merges.
- **Symptom:** Small merges that invalidated each other waited for their leases for over 20 s, and answered `outcome_unknown` with `job_id: null`. They could not be followed or cancelled, and each resend started another.
- **Cause:** Every merge job reserved 160 MiB, also one that a merge of one row opened only to take a lease. Beyond the first few, the reservation was refused and the merge went on without a job.
- **Fix:** A merge reserves those buffers only when it writes runs or searches long for conflicts.
- **Cost:** More contended merges have an entry in the branch's head, whose room for jobs is 14 KiB. Beyond that, they still continue without one.
- **Test:** `a_small_contended_merge_gets_a_job_without_the_buffers_of_a_large_one`.
