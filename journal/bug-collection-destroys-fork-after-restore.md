# After a restore of `main` alone, `gc` deleted the files of a live fork

**Found by** a model tester of backups.

**How it showed.** The fork's scans were `damaged` for good, and `gc` had exited with 0. The cleanup of a backup had the same rule.

**Cause.** A sweep took its roots from the owner of the files alone, and the fork's pin was a row of the lost history.

**Fix.** Before a sweep deletes a file, it reads the foreign files of every existing branch, and of the deleted ones whose history has begun to
expire. It keeps those.

**Rejected.** Refusing while a branch descends from a lost commit: a restore can lose the pin and keep the commit. The witnesses of the catalog show a
restore only once, and only of `main`.

**Second fix.** The first left out deleted branches within their retention, whose versions have only the lost pin too. They are read as well. So that
a collection does not read each again before every sweep, the hint `name-witnesses/deleted-files` holds the nonces of their foreign files, in groups of 512
entries of the catalog. A group counts only while all its entries are unchanged.

**Cost.** A collection or backup that deletes a file reads the roots of all those branches, a collection at most three times. That includes `gc
--branch`. It reads a deleted branch once, and again when another of its group changes. If the store fails such a read, it deletes no file.

**Test.** `collections_and_backups_keep_the_files_of_a_fork_whose_pin_a_restore_has_lost`,
`a_deleted_fork_whose_pin_a_restore_has_lost_stays_readable_within_its_retention`, `collections_that_delete_files_read_each_deleted_name_once`.
