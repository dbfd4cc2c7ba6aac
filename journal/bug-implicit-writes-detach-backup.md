# Requests that write nothing detached a backup for good

**Found by** a model tester of backups.

**How it showed.** The status call of an unknown write ID, a slow dry run of a merge, or a restore from a copy that had lost `backup/state` made every
later backup fail. So did a refused commit and `gc --dry-run`.

**Cause.** Any request that needed a committer detached the copy. A copy without its state counted as a backup in some places only.

**Fix.** A backup refuses that status call, unless it has `cancel`, and `gc --dry-run`. It evaluates a commit before it starts a committer, and
returns a refusal. A dry run of a merge or revert opens no job there. A copy without its state counts as a backup unless its head names a committer.

**Second fix.** Model testers found more forms. In a backup, a fork first checks its name, a merge or revert first runs dry, and a load of tables checks its
tables and guards. Refusals for rights, limits and expired versions need no committer either. `verify` through a server keeps its status in objects
under `unlogged-jobs/` instead of the log. Refusing it was rejected: a restored database is a backup too until its first write, and is verified then.
A reader that cannot write reports an overdue verification as failed without storing that; at first it failed itself. A heartbeat in the future is overdue too.
A model tester also found that the dry run could open a job without the write ID once another process had promoted the copy, so a cancelled merge committed. It opens none.

**Third fix.** A load, an import or an update job opened its job before it could refuse its input. In a backup, each now prepares its write once without a job,
for up to 5 s, and returns a refusal of that run. The real job is unchanged. Opening it only before the commit was rejected: until then it could be neither
polled nor cancelled, and nothing would protect its files and generated keys.

A model tester then found that the refused compaction of a deleted branch still detached a backup. The opening of every job is now evaluated without a committer
first, and not only of one with a write ID (`a_refused_compaction_does_not_write_to_a_backup`).

**What remains.** A refusal after those 5 s, a direct load of a pipe or stream, which can be read only once, and an import that first creates its tables.
Refusing all jobs until the promotion would break a load into a restored database. `a_stream_with_an_invalid_row_does_not_write_to_a_backup` is expected to fail.

**Cost.** After a failover to a copy, an unknown write ID has no status until the first write. That write is evaluated twice, and such a merge is planned twice. A dry run on a backup
ends with the request's time limit. A job that promotes a copy starts up to 5 s later. Its dry run can leave unreferenced files, and the next backup then scans every branch.

**Test.** `status_calls_replays_and_listings_of_jobs_do_not_write_to_a_backup`, `refused_writes_and_dry_runs_of_collections_do_not_write_to_a_backup`,
`a_restore_from_a_backup_that_has_lost_its_state_does_not_write_to_it`, `a_slow_dry_run_of_a_merge_does_not_write_to_a_backup`,
`verification_jobs_do_not_write_to_a_backup`, `refused_forks_do_not_write_to_a_backup`, `refused_merges_do_not_write_to_a_backup`,
`loads_with_a_failed_guard_or_an_unknown_table_do_not_write_to_a_backup`, `a_commit_that_exceeds_a_limit_does_not_write_to_a_backup`,
`loads_that_are_refused_for_their_input_do_not_write_to_a_backup`, `a_statement_that_is_refused_as_a_job_does_not_write_to_a_backup`.

**Regression.** A model tester found that a promoted copy which had lost its state refused status calls too. Such a copy refuses nothing now; only a restore
and a dry run of a merge avoid their jobs there (`a_promoted_copy_that_has_lost_its_state_answers_status_calls`).
