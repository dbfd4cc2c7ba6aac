# A destination that filled up during the publication had no readable backup

- **Found by:** A model tester of the operator's tools.
- **How it showed:** The store filled after the swap of `backup/state`, with the heads of new branches. `query`, `verify` and a restore
  failed until space was freed, although the whole backup was stored. Read-only credentials on a killed backup had the same effect.
- **Cause:** Each reader first wrote the pending heads from the parts of the publication.
- **Fix:** A reader writes nothing. It keeps the parts in memory, and takes a head or the tokens from them while the stored object has
  the contents that they replace. The next backup, the first committer or a change of the tokens writes them.
- **Cost:** Until then, each process that opens the copy reads the parts, which hold one head for each changed branch.
- **Test:** `killed_backup_is_verified_and_restored_without_a_put`.
