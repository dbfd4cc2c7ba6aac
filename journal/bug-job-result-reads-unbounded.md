# The reads after a job's last write were outside the memory budget

- **Found by:** a model tester of statements.
- **Symptom:** 2,084 MiB with `--memory-mib 512`.
- **Cause:** The writer's read set was collected only at the end of the job.
- **Fix:** It is collected after each time slice, like that of the reads before the first write.
- **Cost:** None.
- **Test:** `a_job_reserves_the_reads_after_its_last_write` in `crates/zograph/tests/database/queries/large_jobs.rs`.
