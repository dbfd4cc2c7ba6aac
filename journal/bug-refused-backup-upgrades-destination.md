# A refused backup had upgraded its destination

**Found by** a model tester of backups.

**How it showed.** The source had been restored, so the backup was refused. Release 0.2.0 could no longer read the copy, which alone had the last
commit.

**Cause.** The upgrade of the destination preceded the comparison of the heads.

**Fix.** The heads of the earlier format are compared with the source's first. That includes the tags, pins and retention after an expired history.

**Cost.** One more read of each head, once.

**Test.** `a_backup_does_not_upgrade_a_destination_whose_history_the_source_lacks`, `a_backup_does_not_upgrade_a_destination_whose_tag_the_source_has_lost`.
