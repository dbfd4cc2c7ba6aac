# A backup in a full store could not be verified or restored

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** After a backup had filled its destination, `verify` and `backup` of the previous copy failed.
- **Cause:** Every process puts a probe when it opens a store, to check the put conditions.
- **Fix:** If that check cannot be made and the store holds a backup that nothing has written to, the process opens it,
  and makes the check before it first takes a committer role.
- **Cost:** The start waits for the failure of the probe.
- **Test:** `backup_can_be_read_but_not_written_while_the_check_of_its_store_fails`.
