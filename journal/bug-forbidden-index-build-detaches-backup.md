# A forbidden `CREATE INDEX` detached a backup

**Found by** a model tester of the operator's tools.

**How it showed.** On a copy's server, a token with row rights got 403 for an index on a table of over 10,000 rows, and every later backup failed.

**Cause.** A backup passed each refusal that asks for a new plan on to a committer. Only then did the statement find that the token may not start the job.

**Fix.** A backup returns such a refusal itself if it names a limit. The opening of the job is then the first write.

**Test.** `a_forbidden_index_build_does_not_write_to_a_backup`.
