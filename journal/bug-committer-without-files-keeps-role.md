# A committer that could not store files kept its role

- **Found by:** a model tester of the known issues.
- **How it showed:** One server's gateway refused its puts of files. Once the log was full, the writes of healthy servers were `throttled` for as long as that lasted.
- **Cause:** Its head still advanced for every refusal, so no successor saw a failure.
- **Fix:** While a checkpoint has failed for 5 s and writes are refused for it, the committer asks a random replica to take over.
- **Cost:** If no server can store files, the role moves every 5 to 10 s while the log is full.
- **What remains:** A committer with `--store-only` knows no replica, and keeps the role.
- **Test:** `a_committer_that_alone_cannot_store_files_passes_its_role_on`.
