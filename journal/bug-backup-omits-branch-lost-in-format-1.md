# A backup omits a branch whose head was lost before the upgrade (open)

- **Found by:** a model tester of backups.
- **Symptom:** `backup` exits with 0, and the copy verifies.
- **Cause:** Only `verify` and `upgrade` call `list_lost_owners`, and `copy_retired_names` copies the owner as given up.
- **Fix and test:** none yet.
