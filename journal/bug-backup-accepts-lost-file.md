# A repeated backup exited with 0 although its destination had lost a file

**Found by** a model tester of backups.

**How it showed.** A fragment of an idle fork was deleted from the copy. Every later backup succeeded, and the copy stayed unreadable.

**Cause.** Without `--rescan`, a backup looked only for the objects that were new since the last one.

**Fix.** `last-backup` has a digest of the keys and sizes of the copy's files and intents, and one of its heads. Each backup lists the destination,
and scans every branch if either differs. The first digest is computed from that listing and the backup's own puts and deletions, so a loss during a
backup reaches the next one.

**Rejected.** Scanning every branch each time reads all retained checkpoints and every deleted name.

**Cost.** One request for each 1,000 objects of the destination, in sequence. The first backup into a destination of an earlier release scans every
branch.

**Test.** `a_repeated_backup_repairs_or_reports_each_lost_or_truncated_object`.
