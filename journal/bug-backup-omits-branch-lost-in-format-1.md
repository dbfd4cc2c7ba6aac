# A backup omits a branch whose head was lost before the upgrade

- **Found by:** a model tester of backups.
- **Symptom:** `backup` exits with 0, and the copy verifies.
- **Cause:** Only `verify` and `upgrade` call `list_lost_owners`, and `copy_retired_names` copies the owner as given up.
- **Fix:** `lost-heads/OWNER` now has the effects of any marker without a head: `backup`, `gc`, the list of branches and every call on that name are `damaged`.
- **Cost:** In a database that was upgraded from format 1, one listing for each backup, collection and page of branches, and one concurrent get for an unused name.
- **Test:** `a_head_that_was_lost_in_format_1_is_damage_until_it_is_given_up`.
