# A server ignored the state that a rescan had restored

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A server had read a copy whose `backup/state` was lost. After `backup --rescan`, it served a mixture of two backups, and a status call of a committed write promoted the copy.
- **Cause:** A missing state counted as `Completion::Final`, which is never read again.
- **Fix:** `Completion::Missing` is confirmed with each read of a head, and before each request to a committer.
- **Cost:** One get for each of those, until a rescan or a write creates the state.
- **Test:** `status_call_does_not_detach_a_copy_whose_lost_state_was_repaired`, `running_reader_of_the_copy_has_the_tokens_of_a_killed_backup`.
