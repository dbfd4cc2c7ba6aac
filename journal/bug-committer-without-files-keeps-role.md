# A committer that could not store files kept its role

- **Found by:** a model tester of the known issues.
- **How it showed:** One server's gateway refused its puts of files. Once the log was full, the writes of healthy servers were `throttled` for as long as that lasted.
- **Cause:** Its head still advanced for every refusal, so no successor saw a failure.
- **Fix:** While a checkpoint has failed for 5 s and writes are refused for it, the committer asks a random replica to take over.
  One that knows no replica, as with `--store-only`, releases the role once another process sends a request, and claims it again 0.8 s later than the others.
- **Cost:** If no server can store files, the role moves every 5 to 10 s while the log is full. A server with peers takes it at most [once in 30 s](bug-committer-without-reads-keeps-role.md).
- **Tests:** `a_committer_that_alone_cannot_store_files_passes_its_role_on`, `a_committer_without_peers_that_alone_cannot_store_files_releases_its_role`.
