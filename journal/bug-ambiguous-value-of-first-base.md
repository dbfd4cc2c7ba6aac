# An owner's conflict and a diff depend on the names of the bases

- **Found by:** A model tester of merges.
- **Symptom:** If two bases gave a row different owners, only one of those counted as changed. If they gave it different values and `main` deleted it, a diff omitted the row that the merge conflicted on.
- **Cause:** An ambiguous column kept the value of the first base, and units, diffs and the `base` of a conflict read it.
- **Fix:** An ambiguous column is null. The row's owners in all bases count as changed, and the old state of a diff lacks an ambiguous row that the `from` side lacks.
- **Cost:** More conflicts of kind `owner` after such bases.
- **Test:** `row_whose_bases_differ_in_its_owner_has_changed_in_both_units`, `diff_lists_a_deleted_row_on_which_the_bases_conflict`.
