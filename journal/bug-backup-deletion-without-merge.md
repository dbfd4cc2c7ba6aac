# A backup had the deletion of a branch without its merge

- **Found by:** A model tester of the operator's tools.
- **How it showed:** With no fault, 3 of 11 backups of 1,500 branches lacked a row that was acknowledged before they
  began: its branch was deleted in the copy, and `main` lacked the merge. A fork followed by the deletion of its source
  did the same.
- **Cause:** The choice of heads knew one dependency between branches, that of a commit on its pin. A deletion also
  depends on the forks and merges of the deleted branch.
- **Fix:** For each branch that may have been deleted since the first read of all heads, the holders of its pins advance
  to a head with their commit. Only the heads that lack something advance, so the choice ends while merges and deletions
  continue.
- **Rejected:** Reading again until a round has no deletion: by argument, it never ends if branches are deleted faster
  than a round takes.
- **Cost:** A third read of all heads if any branch has a commit between the first two.
- **Test:** `deletion_between_the_reads_of_two_heads_is_copied_with_its_merge_or_fork`, which includes idle expiry. The
  simulator checks every copy for it.
