# Python returned the receipt of another payload

**Found by:** a model tester of the clients.

**Symptom:** With every reply to the commit lost, `commit` succeeded under a write ID that an earlier, different commit
had used.

**Cause:** If the status was `committed` and the replay failed, the client built a receipt from the status, which
ignores the payload.

**Fix:** It does so only for an ID that it has generated. For the caller's ID it raises `OutcomeUnknownError`, with the
version in the message.

**Tests:** `clients/python/tests/test_outcomes.py`: `test_the_status_of_a_given_write_id_is_no_receipt`.
