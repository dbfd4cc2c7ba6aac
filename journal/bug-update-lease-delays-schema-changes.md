# An update job delays the schema changes of unrelated tables (open)

- **Found by:** A model tester of jobs, together with the [same bug of merges](bug-merge-lease-delays-unrelated-schema-change.md).
- **Symptom:** Any schema change of the branch makes an update's plan stale, and waits for the update's commit and for its lease.
- **Cause:** The schema is one row, which the statement reads.
- **Possible fix, not tried:** Give the update a `SchemaScope`. The trees that it has read do not determine that scope: a new table or column can change what a pattern without a label matches. The query planner would have to report the names that it has resolved, including those that it did not find.
- **Expected to fail:** `the_lease_of_an_update_delays_no_schema_change_of_an_unrelated_table`.
