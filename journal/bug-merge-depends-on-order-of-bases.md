# A merge with several bases undoes a commit

- **Found by:** A model tester of merges.
- **Symptom:** One branch made a change and undid it, and another made the same change. Two branches merged both. One of them then made that change, and lost it by merging the other, which had no commit of its own. With three bases, that depended on their names.
- **Cause:** A three-way merge is not associative. The bases were merged in one order, by ancestor count and name. Even with two bases, a side that has also merged an earlier version of one can have a value that their merge lacks.
- **Fix:** Up to four bases are merged in every order, and more by commit time in both directions. What the results differ in is ambiguous (`base/orders.rs`). A value is also ambiguous if a side had another one after it had merged all bases and before its own commits changed it (`base/verification.rs`). An index that the bases name differently, or that one renamed and another dropped, is ambiguous like a column.
- **Rejected:** Without history, a side that has the value of the losing base could always conflict. But then no branch could delete a row that it had inserted before a criss-cross merge. Row versions would reveal an undone change, but only for whole rows, and they differ after an adoption or a compaction. The first version of the second check also took the result of a resolution for such a value, and so repeated resolved conflicts; both models found that on new seeds.
- **Cost:** Three bases take three times the work for each row, four 12 times, and more twice. If a side has changed a row in which the bases differ, the merge reads the log of both sides' own commits, and opens the versions around them if a side has merged more than once. Neither was measured. [A later fix](bug-merge-of-two-bases-undoes-schema-change.md) extends the second check to definitions and to expired versions.
- **Test:** `merge_of_three_bases_undoes_no_commit_whatever_their_names`, `merge_of_two_bases_undoes_no_commit_if_the_sides_have_merged_an_earlier_version`, `index_that_the_bases_name_differently_conflicts_with_its_drop`; `partial_merge_model.rs` merges the bases in every order, and asserts that a source without a change of its own changes no row.
