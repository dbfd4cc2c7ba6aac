# Query parameters of 12 MB aborted servers

- **Found by:** a model tester of limits.
- **Symptom:** One stream aborted its server. Three write queries aborted the committer and its successors.
- **Cause:** Nested objects take a hundred times their text. A stream cloned all parameters and a committer decoded them, both
  outside the memory budget.
- **Fix:** Both keep only the parameters that the statement uses, reserve their memory, and stop at a size that no run could hold.
  The conversion to query values checks the size before it allocates.
- **Cost:** A write or a stream with large parameters can be `throttled`.
- **Test:** `crates/zograph/tests/database/queries/parameter_memory.rs`.
