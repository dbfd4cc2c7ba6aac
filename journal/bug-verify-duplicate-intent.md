# `verify` reported an intact database as damaged

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** Beside writers and `gc`, it named an intent as lost. A later run passed.
- **Cause:** It took its roots from a head that the committer had acknowledged and that no object held. The stored head
  confirmed a duplicate of one of its intents, and `gc` deleted the other.
- **Fix:** It verifies a stored head.
- **Cost:** On a busy branch with staged intents, it loads the state once more.
- **Test:** `a_verification_does_not_miss_the_duplicate_intents_that_a_collector_deletes`.
