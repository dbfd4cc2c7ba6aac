# The empty head of a killed fork made every full scan refuse the destination

- **Found by:** a model tester of backups.
- **How it showed:** After one killed backup, all later ones failed with "does not continue", also with `--rescan`.
- **Cause:** The first backup copied the head, which has no entry in the catalog. A later full scan read it in the destination, but not in the source.
- **Fix:** A full scan reads every head of the source.
- **Cost:** None.
- **Test:** `a_full_scan_accepts_the_empty_head_of_a_killed_fork`.
