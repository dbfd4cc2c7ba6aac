# A merge of two bases overwrote a concurrent commit

- **Found by:** The simulator (seed 302112), in a form that kept the commit.
- **Symptom:** After a resolution, both sides differed from the merge of their bases. A commit that gave the target that value made the merge a conflict, but was overwritten without one if it landed during the merge.
- **Cause:** Whether such a value of the base is ambiguous depends on the target's present value, and the plan kept the answer of an earlier version.
- **Fix:** The plan guards those rows, so a concurrent commit to one makes it stale.
- **Also fixed:** The earlier versions of a side were searched only for its own identities of a table. If the other side had unified that table with one that this side had dropped, the drop was missed, which gave a false conflict (seed 305987).
- **Test:** `a_concurrent_commit_of_the_value_of_two_bases_is_not_overwritten`, `the_drop_of_a_table_that_the_other_side_has_unified_is_an_own_change`.
