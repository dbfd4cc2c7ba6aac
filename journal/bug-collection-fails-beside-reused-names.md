# `gc` failed with `conflict` while branch names were used again

- **Found by:** a model tester of maintenance.
- **How it showed:** Most collections exited with 3: "the job was aborted because the branch was deleted".
- **Cause:** A collection erases the expired results of a deleted branch in a job, and the name's next deletion aborts all its jobs.
- **Fix:** That abort is no failure if the branch has a later version. The expiry of that version erases the results.
- **Cost:** None.
- **Test:** `a_collection_succeeds_if_a_deleted_name_is_used_and_deleted_again_during_its_job`.
