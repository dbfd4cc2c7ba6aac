# A backup copied an intent of another history

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** `backup` exited with 0 and its copy was unreadable, if the source was a promoted copy with the
  objects of an interrupted backup, or had been restored in place.
- **Cause:** An intent was identified by its epoch's sequence and its number. Both histories had an epoch with that
  sequence, and the key that was listed first was copied.
- **Fix:** An intent is identified by its whole epoch, in the copier and in the sweep. A backup relies on earlier ones
  only if `last-backup` names the destination's state, so the first backup to a copy of an earlier release looks for
  every object and repairs it.
- **Cost:** That one backup lists all objects of both stores.
- **Test:** `backup_copies_no_intent_of_the_abandoned_history_instead_of_its_own`,
  `first_backup_to_a_copy_of_an_earlier_release_supplies_missing_intents`.
