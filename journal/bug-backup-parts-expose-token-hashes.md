# The parts of a backup exposed the hashes of tokens

- **Found by:** A model tester of backups, in the code.
- **Symptom:** In a directory, other users could read the hashes of the tokens while a backup published, or after it was killed in that phase.
- **Cause:** The parts of a publication hold a copy of `access/tokens`, but only files under `access/` had mode 0600.
- **Fix:** The parts have that mode too.
- **Cost:** Only their owner can read a killed backup, also one without tokens.
- **Test:** `only_their_owner_can_read_new_and_existing_secrets`.
