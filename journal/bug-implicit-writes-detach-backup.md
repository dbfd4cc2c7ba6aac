# Requests that write nothing detached a backup for good

**Found by** a model tester of backups.

**How it showed.** The status call of an unknown write ID, a slow dry run of a merge, or a restore from a copy that had lost `backup/state` made every
later backup fail. So did a refused commit and `gc --dry-run`.

**Cause.** Any request that needed a committer detached the copy. A copy without its state counted as a backup in some places only.

**Fix.** A backup refuses that status call, unless it has `cancel`, and `gc --dry-run`. It evaluates a commit before it starts a committer, and
returns a refusal. A dry run of a merge or revert opens no job there. A copy without its state counts as a backup unless its head names a committer.

**What remains.** A fork, merge or load that is refused after its pin or its job has detached the copy. `verify` through a server is a job, and so a
write.

**Cost.** After a failover to a copy, an unknown write ID has no status until the first write. That write is evaluated twice. A dry run on a backup
ends with the request's time limit.

**Test.** `status_calls_replays_and_listings_of_jobs_do_not_write_to_a_backup`, `refused_writes_and_dry_runs_of_collections_do_not_write_to_a_backup`,
`a_restore_from_a_backup_that_has_lost_its_state_does_not_write_to_it`, `a_slow_dry_run_of_a_merge_does_not_write_to_a_backup`.

**Regression.** A model tester found that a promoted copy which had lost its state refused status calls too. Such a copy refuses nothing now; only a restore
and a dry run of a merge avoid their jobs there (`a_promoted_copy_that_has_lost_its_state_answers_status_calls`).
