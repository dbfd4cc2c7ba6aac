# The buffers of each branch were outside the memory budget

- **Found by:** a model tester of the commit protocol.
- **Symptom:** A server with `--memory-mib 512` that committed to 56 branches held 700 MiB, of which 23 were reserved.
- **Cause:** Each committer kept 8 MiB of recent batches and up to 24 MiB of replies. Nothing reserved those, nor the 100 MiB of each of
  four followed branches.
- **Fix:** Both buffers count in the class `committer`. While that exceeds 5% of the budget, each branch drops recent batches and keeps
  the replies of only 6 to 8 s. Followed branches count in `cache`, and a server follows only as many as fit it.
- **Cost:** With many busy branches, followers read more of the log from the store. A server with 512 MiB follows one branch.
- **Test:** `test_commits_to_many_branches_stay_within_limit` in `tests/known_issues/test_memory.py`;
  `the_replies_of_many_branches_share_one_limit`.
