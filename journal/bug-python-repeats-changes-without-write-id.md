# Python repeated changes that the server could not recognize

**Found by:** a model tester of the clients.

**Symptom:** After lost replies, `create_pin` raised `UnavailableError` although it had created several pins. A paused
server applied its copy of an acknowledged tag deletion, revocation or retention change later.

**Cause:** Pins and the starts of jobs were sent as reads. The other changes were copied and resent without an ID.

**Fix:** Tags, pins and the retention are ordinary writes with an ID. Tokens and the starts of jobs get one copy, at a
server that has just answered `/readyz`, and are resent only after a refusal.

**Cost:** The client needs a server of this release. A lost reply to a change without an ID is `OutcomeUnknownError`,
and with several servers such a change takes one more round trip.

**Tests:** `clients/python/tests/test_outcomes.py`: the tests named `test_a_change_*`, and
`test_a_cancellation_that_fails_after_a_lost_reply_is_undecided`.
