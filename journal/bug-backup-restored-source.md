# A backup of a restored source destroyed the copy

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** The source was put back by another tool and took 40 commits from the command line. `backup` exited
  with 0, and the copy had neither history.
- **Cause:** A head names 32 earlier epochs, and "cannot tell" counted as "continues". A damaged head of the destination
  was not compared at all, and a paused collector deleted after the same doubt.
- **Fix:** In doubt, the source's log must have the copy's last commit, and its retained history must hold the copy's
  last record in the same epoch. All objects of that branch are then looked for. A lost or damaged head of the copy
  fails the backup unless `--rescan` is given. The collector makes the same comparison before it deletes.
- **Second find:** A source that had also expired that history passed, although it had lost a tag. The records of tag,
  pin and retention changes and of fenced write IDs never expire, so the source must have those that follow the copy's last commit.
- **Third find:** A change by `88436a9` has no record. So once that history has expired, each tag, unexpired pin and retention of the copy must
  be in the source too, unless the source has the record of a later change of it.
- **Regression:** A model tester found that a tag which `88436a9` had deleted counted as lost. A setting from before the copy's last commit is no longer compared.
  For a later one, the upgrade keeps each sealed head under `upgraded-heads/`, and a head that names the copy's epoch proves that the source continued it.
- **Cost:** Two loads of such a branch, and one put for each name in the upgrade. The backup is still refused if `88436a9` undid a setting that follows the copy's last commit,
  that history has expired, and the upgrade came over 32 epochs later or was made by `d45d1a47`. The source then has the same objects as a restored one.
- **Test:** `a_backup_of_format_2_is_continued_after_an_unrecorded_deletion_of_its_tag`, `backup_follows_its_source_through_many_epochs_but_not_through_a_restore`,
  `backup_refuses_a_source_that_has_lost_only_a_tag`, `backup_refuses_a_source_that_has_lost_a_tag_of_an_earlier_release`, `damaged_or_lost_head_of_the_copy_is_replaced_only_by_a_rescan`,
  `test_backup_refuses_restored_source_that_lost_tag`.
