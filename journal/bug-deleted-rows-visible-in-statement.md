# A statement still saw rows that it had deleted

- **Found by:** a model tester of queries, and a model tester who varied public bug reports of similar systems.
- **Symptom:** `MERGE` matched a row that was deleted with its owner, so the commit lacked it. A deleted node or relationship
  still matched through its variable. `NOT NULL` was checked on a detached edge. A job and an ordinary write disagreed on `DETACH
  DELETE n RETURN n.id`.
- **Cause:** The list of a statement's changes lacked cascades, a job emptied it, and patterns did not consult it.
- **Fix:** A cascade or a job's release marks keys as unlisted, and those are read again from the transaction. Label tests,
  expansions and endpoints skip what is deleted.
- **Cost:** One more read of an edge or an owned row that is used after a cascade. Reading a property of a row that a cascade has
  deleted is now an error, as it was after a direct deletion.
- **Test:** `crates/zograph-query/tests/query/deletions.rs`, and `a_job_treats_deleted_rows_as_a_commit_does` in
  `crates/zograph/tests/database/queries/update_jobs.rs`.
