# After a restore of one head, `gc` expired the merge base of a later fork

**Found by** a model tester of restores.

**How it showed.** The head of `main` was put back to before a fork's pin, with no commit lost. Once the retention had passed, the fork's merge was `version_expired`.

**Cause.** Only a pin keeps a version readable. A collection [keeps the files](bug-collection-destroys-fork-after-restore.md) of such a fork, but created no pin.

**Fix.** A collection or backup that finds the catalog outdated first pins the latest ancestor in `main` of every branch, unless that commit is lost.

**What remains.** The witnesses of the catalog reveal only a restore of `main`, and only if it lost the creation of a branch. Finding every lost pin means that each
collection, even of one branch, reads the lineage of all others; that was not tried.

**Cost.** After such a restore, one read of the state of every branch.

**Test.** `a_fork_whose_pin_a_restore_of_main_has_lost_keeps_its_merge_base`.

**Expected to fail.** `a_fork_whose_pin_a_restore_of_another_branch_has_lost_keeps_its_merge_base`.
