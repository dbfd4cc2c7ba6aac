# A backup that stopped while it published needs a writable store (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the destination had filled up during the publication, `query`, `verify` and a restore failed, although every byte was stored.
- **Cause:** Each reader first writes the pending heads, and cannot read them from their parts.
- **Test:** `killed_backup_is_verified_and_restored_without_a_put`, which is expected to fail.
