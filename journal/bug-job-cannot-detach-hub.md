# An update job could not detach some nodes with many edges

- **Found by:** a model tester of statements.
- **Symptom:** `limit_exceeded` for 180,000 edges with long keys, and for 210,000 edges after an earlier `DELETE` of the node.
- **Cause:** The job first tried the whole deletion, and exceeding the size of a transaction is permanent. The edges of a deleted
  node were not removed in steps at all.
- **Fix:** Both try at most 4,096 rows at once, and otherwise delete in steps.
- **Cost:** The rows of an owner that has more than 4,096 are deleted one at a time.
- **Test:** `a_job_detaches_a_hub_that_an_earlier_clause_has_deleted`,
  `a_job_detaches_a_hub_whose_tombstones_exceed_the_size_of_a_commit` in `crates/zograph/tests/database/queries/large_jobs.rs`.
