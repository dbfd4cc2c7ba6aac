# `gc` stopped all checkpoints of a restored or promoted database

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** After one `gc`, `compact` and later collections hung, and restores were refused.
- **Cause:** The bound on file sequences came from the old files in the store. Files of the abandoned history had
  sequences far above the head's, so every new file was below the bound. The files of a large commit were published
  below it unchecked, where a running sweep could delete them.
- **Fix:** The bound ignores files with a sequence that the head has not reached. New files are named with the bound if
  that is higher, so a database that is already in this state recovers.
- **Cost:** None.
- **Test:** `files_of_the_abandoned_history_raise_no_bound_above_the_head`,
  `branch_with_a_bound_above_its_head_publishes_and_collects_files`. The simulator promotes the copy of each killed
  backup.
