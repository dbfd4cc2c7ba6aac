# The job of `DELETE n DELETE r` kept every deleted key

- **Found by:** A model tester of statements.
- **How it showed:** `throttled` on an idle server.
- **Cause:** Each node still has its edge until the second clause, so its check is deferred to the end of the job, and its key stayed in memory.
- **Fix:** Deferred checks beyond 2 MiB are stored as runs of the job, and read back one run at a time.
- **Cost:** One put and one get for each 2 MiB of such keys. `gc` deletes the files.
- **Test:** `a_job_does_not_keep_the_keys_of_nodes_whose_edges_a_later_clause_deletes`.
