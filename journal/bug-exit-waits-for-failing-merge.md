# A process without an address never exited while its store refused files

- **Found by:** A reviewer of the fixes of backups.
- **How it showed:** A `--store-only` server on a full store was still running 90 s after SIGTERM.
- **Cause:** It waited for the merges of its own runs until they succeeded or its committer ended. A committer does not
  end while it retries a checkpoint.
- **Fix:** A failed merge ends the wait. A server does not wait at all, because its exit has a time limit.
- **Cost:** A `--store-only` server leaves a large merge to the next committer, as every other server does.
- **Test:** `process_exits_although_the_store_refuses_the_files_of_its_merge_and_checkpoint`,
  `shutdown_of_a_server_has_a_time_limit_although_its_merge_is_unfinished`.
