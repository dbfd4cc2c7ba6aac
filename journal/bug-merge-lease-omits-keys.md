# A small merge starves beside schema changes and new edges

- **Found by:** A model tester of jobs.
- **Symptom:** A merge of one row failed after six plans while clients changed another table's schema, or added edges to a node that it deleted.
- **Cause:** Its lease covered neither the schema nor the references of the changes in its payload.
- **Fix:** It covers both. Of the lineage it covers only the rows that the plan compares, so it no longer delays other merges.
- **Cost:** Schema changes wait for the lease of a merge.
- **Test:** `a_small_merge_lands_beside_schema_changes_and_rows_that_would_dangle`.
