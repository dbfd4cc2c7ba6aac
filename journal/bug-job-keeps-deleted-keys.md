# The job of `DELETE n, r` kept every deleted key

- **Found by:** a model tester of statements.
- **Symptom:** `throttled` on an idle server.
- **Cause:** Constraints were checked between the deletions of a node and its edge. That one violation deferred the checks of its
  whole step to the end.
- **Fix:** A step that fails is checked again with the next one, and deferred only if it still fails.
- **Cost:** Those checks run twice.
- **Test:** `a_job_does_not_keep_the_keys_of_nodes_whose_edges_it_deletes_next` in
  `crates/zograph/tests/database/queries/large_jobs.rs`.
