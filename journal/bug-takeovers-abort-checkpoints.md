# With `--store-only`, takeovers aborted the checkpoint that would end a backlog

- **Found by:** A model tester of the commit protocol.
- **How it showed:** After the store had refused files until the log was full, the branch stayed at a few commits a second.
- **Cause:** A reply through the store was a record of the log, so a committer with a full log sent none. Its submitters saw no
  new head and replaced it. Each successor took its log for empty until its first commit, and so extended it.
- **Fix:** A settled reply that fits the head goes there without a record, so the refusal arrives and the head advances. A
  committer judges its backlog from its first head.
- **Rejected:** Heartbeat swaps during the checkpoint. The submitters would wait for their timeout instead of getting `throttled`.
- **Cost:** A committer that alone could not store files kept the role, until a [later fix](bug-committer-without-files-keeps-role.md).
- **Test:** `full_log_refuses_writes_through_the_store_without_a_takeover`, `successor_does_not_extend_a_full_log`.
