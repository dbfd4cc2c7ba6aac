# The lease of a merge delayed every schema change

- **Found by:** A model tester of jobs.
- **Symptom:** Any schema change made a merge's plan stale, so its [lease](bug-lease-covers-wrong-requests.md) delayed those of unrelated tables too.
- **Cause:** The plan compared the whole schema of the target.
- **Fix:** It compares only its scope (`rebase/schema_scope.rs`): the tables that the source has changed or the request names, those of SCIP repositories, and all that endpoints, owners, names or relationship types connect to them. It takes the others from the target as they are at the commit, and the lease tests a new schema in the same way.
- **What remains:** A merge with several bases or with row rights depends on every definition. So does an update, since any new table or column can change what its patterns match.
- **Test:** `the_lease_of_a_merge_delays_no_schema_change_of_an_unrelated_table`.
