# A restricted merge was refused for an index that both sides had created

**Found by** a model's fuzzer of restricted merges, in one of 882 writes.

**How it showed.** The target created two indexes, and the source created the second and then merged the target. A token with row rights got `forbidden` for a merge that changes only rows.

**Cause.** The merged definition lists the indexes in another order, and the check compared the lists.

**Fix.** A merge keeps the target's order if both sides have the same indexes.

**Failed attempt.** Ignoring the order in the check still refused the merge if the indexed table was not a permitted one, as a model tester found.

The fuzzer's other differences are refusals that the manual states: the source has replaced a table by an equal one, or has added and dropped a column of a forbidden table, or a transaction's schema changes
undo each other. Its oracle is a diff, which shows none of these.

**Test.** `test_index_that_both_sides_have_created_is_no_schema_change`.

**Open.** A model tester found the same refusal for the order of columns. That order is visible, so keeping the target's would change the results of other merges; it was not tried.
`test_columns_that_both_sides_have_added_are_no_schema_change` is expected to fail.
