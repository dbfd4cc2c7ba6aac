# The expiry of a fork counts against its metadata

- **Found by:** A model tester of limits.
- **Symptom:** A fork with 64 entries of `metadata` and `idle_timeout_s` was refused as having 65.
- **Cause:** The settings are stored as metadata, and were added before the limit was checked.
- **Fix:** The limit is checked first.
- **Cost:** None.
- **Test:** `fork_metadata::the_expiry_of_a_fork_does_not_count_against_its_metadata`.
