# Runs that batch processes had loaded were never merged

- **Found by:** A model tester of the operator's tools.
- **How it showed:** After 24 loads with `--store`, a scan of one row read 25 files.
- **Cause:** An exiting committer starts no merge of over 2 million rows, and such a branch has no other committer.
- **Fix:** A process without an address waits for the merges that include a run of its own epoch, unless other
  processes are using its committer.
- **Cost:** Some of these commands take as long as that merge.
- **Test:** `exiting_process_finishes_the_large_merge_that_its_load_has_made_due`.
