# `--rescan` kept truncated intents and checkpoints

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** It reported success, and `verify` of the copy still failed.
- **Cause:** Only fragments were compared by size, because only their references state one.
- **Fix:** Intents are compared with the listing of the source, and checkpoints with the object in the source.
- **Cost:** Four bytes of memory for each intent of a branch, and one more get for each checkpoint.
- **Test:** `rescan_copies_every_truncated_object_again`.
