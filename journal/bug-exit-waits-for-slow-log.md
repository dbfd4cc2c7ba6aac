# An exit waited for a slow reader of the log

- **Found by:** A model reviewer of [the log's queue](bug-blocked-log.md).
- **How it showed:** If stderr accepted a line at least once a second, an exit waited for up to 8 MiB of lines.
- **Cause:** The timeout of 1 s started again with each line.
- **Fix:** It covers the whole wait.
- **Cost:** A slow reader loses the lines that it has not read 1 s after the exit began.
- **Test:** `an_exit_does_not_wait_for_all_lines_of_a_slow_output`.
