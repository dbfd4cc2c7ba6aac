# After a restore of one head, `gc` expired the merge base of a later fork

**Found by** a model tester of restores.

**How it showed.** The head of `main` was put back to before a fork's pin, with no commit lost. Once the retention had passed, the fork's merge was `version_expired`.

**Cause.** Only a pin keeps a version readable. A collection [keeps the files](bug-collection-destroys-fork-after-restore.md) of such a fork, but created no pin.

**Fix.** A collection or backup that finds the catalog outdated first pins the latest ancestor in `main` of every branch, unless that commit is lost.

**Second fix.** The witnesses of the catalog reveal only a restore of `main`, and only if it lost the creation of a branch. So before a collection first expires a version of an
existing branch, it reads the creation and the latest merges of every existing branch, and pins each source version that lacks the pin. No collector releases such a pin while its version is retained.

**Repair.** A model tester of that fix had it pin a commit of a new incarnation that had reused the version, for forks of `88436a9`. The pin hid the restore, and a merge overwrote a commit. The version itself
is now checked against the holder's ancestry: `test_collection_does_not_pin_the_commit_that_replaced_a_fork_point`.

**What remains.** A lost pin is not restored if its source or its holder has been deleted, if a partial merge took it, or if the holder has merged that source again, although a third branch may still have it as its base. That needs the log of every deleted branch, and of all merges into `main`; it was not tried.
The merge is refused, and no row is lost.

**Cost.** A collection that expires a version reads the lineage of every existing branch once, also `gc --branch`. If the store fails such a read, it expires no version of an existing branch.

**Tests.** `a_fork_whose_pin_a_restore_of_main_has_lost_keeps_its_merge_base`, `a_fork_whose_pin_a_restore_of_another_branch_has_lost_keeps_its_merge_base`,
`a_merge_whose_pin_a_restore_has_lost_keeps_its_merge_base`.

**Expected to fail.** `a_fork_whose_pin_a_restore_has_lost_keeps_its_merge_base_in_a_deleted_branch`, `test_lost_pin_of_an_earlier_merge_keeps_the_base_of_a_third_branch`.
