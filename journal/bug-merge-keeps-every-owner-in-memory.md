# A merge kept every changed owner in memory

- **Found by** a model tester of branches. Six million new owners took a server past its memory limit.
- **Cause:** every changed row of a table of owners became a unit, with its key in memory and its hash in the plan.
- **Fix:** an owner whose rows the applied side has not changed is a unit only if its own row conflicts or is deleted. A
  concurrent write of any other is found among the plan's changes.
  The other units are collected in passes of 16 MiB. After the first pass, a Bloom filter of the kept side's changes skips those that cannot
  conflict. A job stores its units as runs, in which it looks up each concurrent change.
- **Cost and limits:** each 16 MiB of owners that both sides have changed costs one more scan of the changes. Conflicting owners, the hashes
  of their rows, dangling edges, and the owners that several merge bases have changed stay in memory, with reservations. Above a quarter of
  the memory for jobs, the merge is `limit_exceeded`.
- **Tests:** `schema_merges/busy_targets.rs`: `plan_does_not_grow_with_the_owners_that_cannot_conflict`,
  `plan_does_not_grow_with_the_owners_whose_rows_change`, `owners_whose_keys_exceed_one_pass_have_all_their_conflicts`,
  `keys_of_conflicting_owners_count_against_the_memory_limit`.
