# A replayed deletion without `force` detached a backup

**Found by** a model tester of the operator's tools.

**How it showed.** A copy's server replayed a deletion, or refused its reused write ID, and every later backup failed. The branch was merged into one other than `main`.

**Cause.** The check raised the deletion fence of that branch, which is a write, before anything had looked the write ID up.

**Fix.** In a backup the write ID is looked up first, as it is before the pin of a fork or merge.

**Test.** `a_replayed_or_refused_checked_deletion_does_not_write_to_a_backup`.
