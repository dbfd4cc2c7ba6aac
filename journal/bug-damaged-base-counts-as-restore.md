# A lost object of a merge base made a merged branch unmerged

**Found by** a model tester of the operator's tools.

**How it showed.** A branch had two merge bases with `main`, and the intents of one were lost. Its deletion without `force` was a `conflict` that advised `--force`.

**Cause.** The [check for a restore](bug-restore-hides-unmerged-commit.md) took every `damaged` of the search for bases as evidence of one.

**Fix.** It opens the bases itself. Only a missing version, a base that is found twice, or another commit ID counts. A lost object is `damaged`, which also lets the read start again after a collection.

**Test.** `a_lost_object_of_a_merge_base_does_not_count_as_a_restore`.
