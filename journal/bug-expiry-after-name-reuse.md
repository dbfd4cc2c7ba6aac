# Expiry deleted the only copy of a commit after a name was used again

**Found by** a model tester of branches and collections.

**How it showed.** `review` had the only copy of a commit of a deleted branch. A new branch with the deleted name was forked from `review`, with
`discard_unmerged`. `gc` deleted both.

**Cause.** An inherited commit counted as safe while "its own branch" existed, and that branch was opened by name.

**Fix.** Only the commit's own incarnation counts as its origin. A later one is a merge target like any other, so for an expiry it must never expire.
The other checks of a deletion compare incarnations or versions already.

**Cost.** None.

**Test.** `a_later_expiring_branch_of_the_same_name_does_not_count_as_the_origin_of_a_commit`.
