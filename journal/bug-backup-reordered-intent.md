# Incremental backups failed after one slow put

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** Every later backup reported an intent as lost, although the source was intact.
- **Cause:** The copier listed intents from the first one in log order. A large intent whose put is slow is repeated
  under a higher number, so later ones in the log have lower numbers.
- **Fix:** It lists from the lowest needed number.
- **Cost:** None.
- **Test:** `intents_are_listed_from_the_lowest_number`.
