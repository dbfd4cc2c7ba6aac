# A checkpoint that could not be stored blocked `compact`, and left files with every try

- **Found by:** A model reviewer.
- **How it showed:** While the store refused checkpoints, the job of `compact` stayed `running`.
- **Cause:** The job polled the head, and only the committer knew the error. Each try wrote all memtables again under new names,
  and a failed merge of runs left its files too.
- **Fix:** The reply to a request for a checkpoint carries the committer's latest error, which ends the wait after 21 s. Stored runs
  serve the next try, and a flush or merge that fails deletes its files.
- **Cost:** None in a try that succeeds. `gc` still removes the files of a process that is killed.
- **Test:** `compaction_fails_if_its_checkpoint_cannot_be_stored_and_runs_are_written_once`, `failed_tries_of_a_checkpoint_delete_their_files`.
