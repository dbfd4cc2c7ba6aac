# A cancelled job was started again, and committed

- **Found by** a model tester of the clients.
- **Symptom.** `zograph query` committed a large update after `zograph job cancel`, and Python a merge.
- **Cause.** The clients resent their request on `write_in_progress`, and a cancellation freed the write ID. A client that follows the job is not enough:
  it may have lost the reply that names the job, or have a copy in a paused server.
- **Fix.** A cancellation fences the job's write ID, as `write-status` with `cancel` always has. The head holds only the ID's hash, so opening a job stores
  the ID in the settings tree until the job ends. The command line also follows the job.
- **Cost.** A cancelled write needs a new ID, so a cancelled load uploads its parts again. A job that the previous release opened is not fenced.
- **Test.** `a_late_copy_cannot_restart_a_cancelled_job`.
