# `gc` never ended on a nearly full disk

- **Found by:** A model tester of the core.
- **How it showed:** The job stayed in its first phase and deleted nothing, while its heartbeats filled the rest of the
  disk.
- **Cause:** It waited without a limit for a checkpoint, which had no space.
- **Fix:** It waits 20 s, and then collects the older segments, which do not need the checkpoint.
- **Cost:** The versions after the last checkpoint expire in a later collection.
- **Test:** `collection_frees_space_although_no_checkpoint_can_be_stored`.
