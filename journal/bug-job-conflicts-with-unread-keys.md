# An update job conflicted with keys that it had not read

- **Found by:** the developers, who listed it in the manual, and a model tester of progress under load.
- **Symptom:** `DETACH DELETE` of half of the nodes never landed beside 20 new edges a second between the others.
- **Cause:** The reads of a tree were reduced to 256 ranges, which covered nearly all of it.
- **Fix:** The job keeps up to 32 MiB of exact ranges and stores them as a run. A change within the 256 ranges is looked up there.
- **Cost:** That memory, and one run for each such tree. Beyond it, neighbors are joined as before. A job still starts over if
  rows that it has really read keep changing.
- **Test:** `a_job_lands_beside_writes_between_the_keys_that_it_has_read` in
  `crates/zograph/tests/database/queries/large_jobs.rs`.
- **Expected to fail:** `test_update_job_lands_while_rows_that_it_reads_change` shows what remains.
