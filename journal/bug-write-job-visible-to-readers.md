# A token read and cancelled jobs that it could not have started

**Found by** a model reviewer of access control. A token with only the read right read the status and errors of loads, merges and updates. One that could
write the target of a merge but not read its source could cancel the merge.

**Cause.** Only maintenance jobs were checked against the right that starts them, and a merge job recorded neither its source nor that it is a dry run.

**Fix.** One check serves reading, listing and cancelling. A merge is stored with the kind `merge SOURCE` or `merge-dry-run SOURCE`; the API shows `merge`.

**Cost.** A token that only reads a branch no longer sees its jobs. The source's name counts towards the 14 KiB of a branch's open jobs. A merge job
of an earlier release has no source, so any writer of the target sees it, without its conflicts.

**Tests.** `job_rights::job_of_a_write_needs_the_write_right`, `isolation::merge_job_is_visible_only_to_readers_of_the_source`.
