# A paused backup damaged a restored snapshot of its destination

**Found by** a model tester of backups.

**How it showed.** Another tool put a snapshot of the destination back while a backup was paused. The backup then deleted files of the snapshot, or gave it
heads whose objects it lacked, and failed with the advice to choose an empty destination. The copy stayed `damaged` until the next backup.

**Cause.** A snapshot has the keys and bytes of its original. The conditions of a put or deletion name only those, so no request can pass in one and fail in the other.

**Fix.** A backup that finds its own copy rolled back after it has begun to publish runs a rescan, which leaves a complete new backup. That is the result of
a backup that starts after the restore. It still fails with `conflict`, because the operator's snapshot has been replaced.

**Rejected.** Putting the deleted objects back needs a download of everything that expires, and does not undo the swaps.

**What remains.** A snapshot that is promoted before the backup resumes: the rescan must refuse it. And a destination whose first backup had format 2 has no
[ID in its keys](copy-namespace.md), so a delayed put can reach another database there. Giving it one means copying everything, as a backup into an empty destination does.

**Cost.** One more backup in that case.

**Test.** `delayed_requests_of_a_backup_leave_a_restored_snapshot_undamaged`.

**Expected to fail.** `delayed_requests_of_a_backup_spare_a_restored_snapshot_that_is_promoted`,
`a_delayed_swap_of_a_backup_spares_the_database_that_replaced_a_copy_of_format_2`.
