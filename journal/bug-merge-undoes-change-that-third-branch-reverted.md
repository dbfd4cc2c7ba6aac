# After expiry, a merge of two bases undid a change, or refused one without a conflict

- **Found by:** The developer of the [earlier fix](bug-merge-of-two-bases-undoes-schema-change.md), and a fuzzer of partial merges, whose reference database never collects.
- **Symptom:** Two branches made one change, one of them undid it, and a merge base merged that branch only afterwards. Once the sides' own commits had expired, a repetition of the change was undone without a conflict. Conversely, merges without any conflict were refused after an expiry, or after 64 other merges.
- **Cause:** Without the own commits, a value counted as safe if only one base had written its row. A merge of a change together with its undoing writes nothing, and a later merge of a common commit hides an earlier write. Every other case was refused, also if the commits were retained.
- **Fix:** The value of a side can depend on the order of its merges only if one of them combined two changes of it. Otherwise each result is the sum of both sides' changes. So the log entry of a merge now lists hashes of the rows and tables that both sides changed (`merge/overlap.rs`), and the log never expires. A base counts as having no write only if none of its states that the side has merged or forked has one. If neither test decides, the versions around up to 256 runs of own commits are opened, instead of 64. The same record lets a row have a base after [more than 8 rounds](bug-repeated-criss-cross-merges-are-refused.md) with conflicts in other rows.
- **Failed attempt:** The first record ignored that the merge of several bases can itself combine two changes, which neither side then shows. A tester found a merge that undid a commit after `gc`. A merge with several bases now counts for every value.
- **Regressions:** A tester of the fix found two. Without a limit, the runs were opened again for each row, so a diff beside 2,000 merges timed out and exceeded the memory. And the last write of a row was followed into the source of a merge that had only rewritten its table or adopted its files, which the log entry now records.
- **Rejected:** Retaining the versions around every own commit of every pair of branches with several bases, which would end the retention.
- **Cost:** 8 bytes in the log entry of a merge, and 5 for each listed row or table. A value that the versions of its row do not decide makes a merge or diff read the log of all own commits, once.
- **What remains:** A refusal, never another result, if a merge of the side combined two changes of that row or table, had several bases or is of an earlier release, and the versions that would decide have expired, or exceed 100,000 commits or 256 runs.
- **Test:** `maintenance/merged_base_versions.rs`.
