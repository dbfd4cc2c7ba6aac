# A job that deleted edges or owned rows never landed on a busy table

- **Found by:** A model tester of progress under load.
- **Symptom:** `MATCH (n:N) WHERE n.v < 3 DETACH DELETE n` failed with `conflict` after three runs if any row of `N` kept changing.
- **Cause:** Only a job that wrote a single table caught up.
- **Fix:** The catch-up also deletes the dependents of the nodes that now match. It restores those of the nodes that no longer match,
  unless their owner or another endpoint stays deleted. Once a commit has changed a dependent that the job has read, each catch-up first
  undoes the job's writes of all changed dependents, and in the end deletes those whose nodes are deleted.
- **Cost:** The catch-up reads through the earlier runs of the job. With changed dependents, its commit depends on their whole tables.
- **Test:** `a_job_that_deletes_edges_and_owned_rows_lands_while_its_nodes_change`,
  `a_job_without_detach_keeps_an_edge_whose_owner_no_longer_matches`, `a_job_lands_while_the_edges_that_it_deletes_change`,
  `a_job_catches_up_with_created_moved_and_deleted_dependents`.

## What remains

- **A statement that is not row-local.** In `MATCH (a) WITH avg(a.v) AS mean MATCH (b) SET b.s = mean`, each commit to `v` changes every
  row that the job must write. Versions are the serial order, so the job must have read the version just before its own. No such commit may
  land during a whole run, which takes seconds. It can either block those writers for that long or fail, and it fails. Statements with a join
  could be maintained incrementally, which was not tried.
