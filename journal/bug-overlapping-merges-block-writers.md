# Overlapping large merges blocked the writers of their table

- **Found by** a model tester of progress. Small commits waited for up to 20 s.
- **Cause:** the committer revalidated every row of the merges that had landed first, and reserved the table meanwhile.
- **Fix:** it revalidates at most 20,000 rows of a table, and otherwise asks the plan to catch up.
- **Cost and limits:** a merge fails with `conflict` if more rows than that arrive between each of its checks and the committer.
- **Tests:** `schema_merges/busy_targets.rs`: `committer_leaves_many_concurrent_rows_to_the_job`.
