# A branch's admin read and cancelled jobs of all branches

**Found by** two model testers. A token with admin on `main` read the names of hidden branches in the result of `gc`
with `all_branches`, and cancelled it. A token with only the write right cancelled a backup.

**Cause.** The check used the branch that holds the job, since no job recorded its scope. Backups were missing from the
kinds that need admin, and the list of jobs had no filter.

**Fix.** A collection or verification of one branch is stored with the kind `gc-branch` or `verify-branch`; the API
still shows `gc` and `verify`. The stored kinds `gc`, `verify`, `backup` and `expire` need admin on `*`, which also
covers the results that earlier releases have stored. The list omits the jobs that a token may not read.

**Cost.** A branch's admin cannot read a collection or verification that an earlier release started. A server of an
earlier release shows the new kinds as stored, and does not require admin for them.

**Tests.** `job_rights::maintenance_job_needs_the_right_that_starts_it`.
