# An old fork cannot merge `main` after many other merges

- **Found by:** A review of the limits of [lineage reads](lineage-reads.md).
- **Symptom:** A merge of one row failed with `limit_exceeded` if its source had 87,000 new ancestors with names of 192 bytes. By the size of the payload, a third of that sufficed.
- **Cause:** The plan has a row for each new ancestor, and its conflict keys had each name twice more. Only rows made a merge a job, so the limit was the 16 MiB of an inline payload.
- **Fix:** Over 4 MiB of ancestors make it a job, which has 64 MiB. With over 1,000, its conflict keys name the whole lineage.
- **Cost:** The lease of such a merge delays every other merge into its target. The limit is now about a million new names of 30 bytes, which is computed and not measured.
- **Test:** `an_old_fork_merges_more_new_ancestors_than_an_inline_payload_holds`.
