# The check for unmerged commits refused merged branches, or timed out

- **Found by** model testers of branches, merges and guards. It missed a merge through a fork or a reused name, kept an expired
  fork without commits, and answered 504 with 1,500 forks.
- **Cause:** it followed the pins only of names that do not exist, opened one branch at a time, and required inherited commits
  to be in a branch that never expires.
- **Fix:** it follows the pins of every branch that lacks the commit, many at once. An inherited commit is safe while its own
  branch exists.
- **Cost and limits:** a merge of a branch into its own fork that brings no new commit leaves no record in the lineage, and
  still does not count.
- **Tests:** `deletions.rs`: `a_merge_through_a_fork_or_a_reused_name_counts`,
  `the_forks_of_a_branch_are_examined_concurrently`, `collection_deletes_an_expired_fork_without_commits_of_its_own`.
