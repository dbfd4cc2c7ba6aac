# A merge without conflicts failed with `limit_exceeded`

- **Found by** a model tester of branches. Small changes of the target's large rows always failed, and so did a job beside one
  commit of 70,000 of its rows.
- **Cause:** the choice of a job ignored the size of the target's rows. A job merged all concurrently written rows again in one
  transaction.
- **Fix:** more than 32 MiB of the target's rows make a merge a job. A job whose concurrent rows exceed the limits of a commit
  is planned again.
- **Tests:** `schema_merges/busy_targets.rs`: `small_changes_of_large_rows_are_a_job`,
  `job_lands_beside_a_commit_of_many_of_its_rows`.
