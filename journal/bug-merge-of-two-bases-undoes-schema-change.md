# A merge with two bases undoes a schema change, or a row after expiry

- **Found by:** The developer of the [fix for rows](bug-merge-depends-on-order-of-bases.md), who left both cases open.
- **Symptom:** Two branches made one change, and one of them reverted it. Two others merged all three commits. One of those then repeated the change, and lost it by merging the other. That held for every rename, drop and index, and for a row once the sides' own commits had expired or exceeded the limits.
- **Cause:** Only rows were compared with what a side had after merging the bases, and a side without readable commits counted as equal.
- **Fix:** `base/definitions.rs` applies the rule for rows to each definition in which the bases disagree. A table or column that the merge of the bases lacks returns to it, so that writes to it merge too. Without the own commits, the version of the side's row and the log entry of that version decide: if a common commit or its merge wrote the row last, the side has not changed it. Otherwise the value is unknown. `on_conflict` does not apply to it, because that would overwrite a change which may have no conflict.
- **Also fixed:** After a partial merge, a base of the whole states counted as a base of a table in which another base descends from it. The result was the same, but it looked like a criss-cross merge.
- **Failed attempt:** The first version looked only at the sides. A tester of the fix then showed that a stacked branch could not merge into a `main` with 65 other merges, and that its diff was wrong. The fault needs two bases that have written the row, so the same test of the last write now applies to the bases too. A table or column with one identity was added only once.
- **Rejected:** A conflict wherever the bases disagree and the sides differ. Two busy branches that merge each other would then conflict on every row that one of them keeps updating.
- **Cost:** If the own commits of a side with several merges are unavailable, these need a resolution with their `key` or `table`: a return to the value of one base, the drop of an object that a base added, and a change of the other side to a row or schema that this side has written too. In each case two bases must have written that row or the schema, and disagree on the value. The check of definitions reads the same log as that of rows, and was not measured. [A later fix](bug-merge-undoes-change-that-third-branch-reverted.md) narrows these refusals.
- **Test:** `maintenance/merged_base_versions.rs`. The simulator and `partial_merge_model.rs` allow such a refusal, but no other result.
