# A server on a backup kept the previous tokens after a killed backup

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A backup was killed between the swap of its state and the put of `access/tokens`. A server on the copy refused the new token, and let the revoked one read and commit.
- **Cause:** `read_tokens_object` used the pending objects of the last read of a head, and a refused request reads no head.
- **Fix:** It first confirms the state of the backup.
- **Cost:** One get for each read of the tokens, in a backup that nothing has written to.
- **Test:** `running_reader_of_the_copy_has_the_tokens_of_a_killed_backup`.
