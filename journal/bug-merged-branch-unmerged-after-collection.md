# A merged branch counted as unmerged after a collection

**Found by** a model tester of branches and collections.

**How it showed.** Its checked deletion was refused, and it never expired.

**Cause.** Only pins led to the branches that may have a commit, and a collector had released the pin of the merge.

**Fix.** If the pins lead to no holder and the commit has expired, every existing branch is examined.

**Cost.** Such a check reads the state of all branches. A branch whose last commit is its own never pays that.

**Test.** `a_direct_merge_counts_after_a_collection_has_released_its_pin`.
