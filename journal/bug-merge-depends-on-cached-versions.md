# After an expiry, one server refuses a merge that another makes (open)

- **Found by:** A tester of merges with several bases, and a fuzzer of partial merges.
- **Symptom:** A server that has cached the expired versions around a side's own commits merges as before the expiry. Any other refuses, and asks for a resolution. If the client sends that to the first server, it finds no conflict and does not use it. No write is undone.
- **Cause:** A cached version is read without a look at the branch's retention.
- **Possible fixes, not tried:** Checking the retention and the pins for each such version makes every server refuse, although some know the result. Applying a resolution without a conflict changes the meaning of every request that lists more keys than conflict.
- **Expected to fail:** `a_merge_after_expiry_has_one_answer_on_every_server`.
