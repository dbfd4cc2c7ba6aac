# A rescan cannot repair a killed backup that has lost a part

- **Found by:** a model tester of the operator's tools, by reading the code.
- **Symptom:** A backup is killed while it publishes, and the copy then loses an object `backup/GENERATION-NONCE-NUMBER`. `backup --rescan` fails.
- **Cause:** Every backup first completes the publication, and `repair_state` replaces only a state that is missing or does not decode.
- **Fix:** A rescan publishes over the `Publishing` state. Marking it complete first would let readers see the heads of two backups.
- **Test:** `rescan_repairs_a_killed_backup_that_has_lost_its_parts`.
