# Pages of the log and of a row's history ignored the size of commits

- **Found by:** a model tester of limits.
- **Symptom:** An idle server refused a page of a row with 12,000 messages of 64 KB, and the default page of a log whose commits
  each named 23,000 tables.
- **Cause:** The history counted only rows. The log read 1,024 entries before it counted any, and an entry kept every name that
  its commit had used.
- **Fix:** Both count all of each commit, and the log reads 256 KiB at a time. A commit that changes over 1,000 names lists only
  the tables that exist before or after it.
- **Cost:** Pages with long messages end earlier.
- **Test:** `test_history_page_counts_commit_messages`, `test_log_page_of_large_entries_is_answered`;
  `crates/zograph/tests/database/page_limits.rs`.
