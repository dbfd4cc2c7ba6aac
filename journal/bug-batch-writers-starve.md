# Commands with `--store` starved each other

- **Found by:** Model testers of the commit protocol and of progress.
- **How it showed:** Among 8 loops of `zograph commit --store`, one write timed out while the others landed. Among 150, commits
  took up to 63 s.
- **Cause:** A process exited after its own commit, before it had listed the others' submissions, so each write had to win a
  claim. After three lost claims, a process loaded the branch before each further one, and so lost those too.
- **Fix:** A process without an address lists its inbox before it exits. If others are waiting, it serves them until 0.4 s and six
  put latencies after its claim, and finishes a checkpoint that is due. Only claims that it has won lead to the check of the load.
- **Cost:** One listing at the exit of a command that holds the role. Beside other commands, it exits up to about 0.7 s later on S3.
- **Test:** `no_batch_process_starves_and_the_log_stays_short`.
