# A killed backup freed a name that was given up in its destination

- **Found by:** A model that reviewed the fixes of [stale declarations](bug-stale-declaration-allows-given-up-name.md).
- **Symptom:** A backup had a given-up name and its fork. The source's head was put back, and the next backup was killed. In the promoted or restored copy,
  the name could be created again, and `gc` then destroyed the fork.
- **Cause:** A backup declared every name without a head in the destination as unpublished, also one whose intent proved that it had had a head.
- **Fix:** It does not declare a name that has intents and no declaration.
- **Cost:** One listing for each new branch. The opposite doubt stays on the safe side: if a name is given up between two killed backups,
  the promoted copy refuses it, as the source does, although no complete backup had it.
- **Rejected:** Deleting the declaration as part of the publication. A restore from a copy whose publication is unfinished lists the declarations, so it would free the name, and `gc` would destroy its forks.
- **Test:** `killed_backup_does_not_free_a_name_that_was_given_up_in_its_destination`.
- **Expected to fail:** `name_given_up_between_two_killed_backups_stays_free_in_the_previous_backup` shows that refusal.
