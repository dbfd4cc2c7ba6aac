# After a restore of one head, `gc` expires the merge base of a later fork (open)

**Found by** a model tester of restores.

**How it showed.** The head of `main` was put back to before a fork's pin, with no commit lost. Once the retention had passed, the fork's merge was `version_expired`.

**Cause.** Only a pin keeps a version readable. A collection [keeps the files](bug-collection-destroys-fork-after-restore.md) of such a fork, but creates no pin.

**Possible fix, not tried.** A retained fork or merge always has a pin on its source, so a collection can create the missing ones before it expires anything.
Even `gc --branch` would then read the retained log of every other branch, since the catalog's witnesses reveal only a restore of `main`, and only once.

**Expected to fail.** `a_fork_whose_pin_a_restore_has_lost_keeps_its_merge_base`.
