# A large merge never landed beside writers of an owned table

- **Found by** model testers of branches and of progress. It failed after six plans if writers changed rows of other owners, or
  if an indexer kept rewriting one of its files.
- **Cause:** the committer needs the earlier owner of a concurrently written row, which it cannot read after a checkpoint. That,
  and any commit to a unit of the merge, discarded the whole plan.
- **Fix:** the committer asks the plan to catch up. The merging process then checks the new commits, decides the changed units
  again from their own rows, and sends the plan again, up to 32 times.
- **Cost and limits:** each resend pins the source again. The merge needs one interval, from its last check to its evaluation,
  without a commit to its units.
- **Tests:** `schema_merges/busy_targets.rs`: `job_lands_beside_writers_of_other_owners`,
  `job_lands_beside_a_writer_of_its_own_owners`.
