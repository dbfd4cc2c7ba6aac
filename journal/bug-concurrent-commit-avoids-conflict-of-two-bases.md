# A commit during a merge of two bases avoided its conflict

- **Found by:** A tester of the [previous fix](bug-concurrent-commit-changes-merged-base.md), who raced commits against merges of random histories.
- **Symptom:** The source had changed a value to that of the merged bases, which the target also had. A commit of another value to the target made the merge a conflict, unless it landed during the merge. The source's write was then lost silently.
- **Cause:** The plan guarded only the rows whose verification had found another earlier value. A row that equals the merged bases on both sides is not verified at all.
- **Fix:** The plan guards every row in which the bases differ, since only those are ever verified. Above 100,000 of them it guards whole tables, the largest first.
- **Rejected:** Verifying those rows in advance, and guarding only the ambiguous ones. That reads the own commits for every row of either base, and a commit can also change how the target's own commits are judged.
- **Cost:** A concurrent commit to such a row makes the merge plan again, and so does one to a merged unit. After three failures their writers wait for its lease. The payload grows by up to 1 MB. Merges with one base are unaffected.
- **Test:** `a_commit_during_a_merge_conflicts_in_a_row_that_equalled_the_merged_bases`, `a_commit_during_a_merge_conflicts_if_the_bases_differ_in_many_rows`.
