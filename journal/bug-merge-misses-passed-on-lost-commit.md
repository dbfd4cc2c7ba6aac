# A merge missed the restore of a branch whose commit a third branch had passed on

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `main` merged version 2 of a branch, whose head was then restored and took another version 2. A merge of `main` into it was `damaged`, but one of a third branch with the same ancestor deleted the new commit's rows.
- **Cause:** A merge copied the commit IDs of whole ancestors, but not of those that only some tables have. An ancestor without an ID, from `88436a9`, was compared with the time of the fork or merge that had passed it on, which is later than the replacing commit.
- **Fix:** The IDs of the tables' ancestors are copied too. For an ancestor without an ID, the check continues in the state that passed it on, if that is readable, so it also covers what earlier releases have stored.
- **Test:** `a_lost_commit_is_noticed_in_a_branch_that_has_merged_its_partial_merge`, `test_fork_inherits_the_lost_commit_that_an_earlier_release_merged`.
