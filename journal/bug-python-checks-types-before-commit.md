# Python checked the types of bytes and NaN outside the commit

**Found by:** The model that wrote the check noted the race; a model tester of the clients found the failing replay.

**Symptom:** `bytes`, NaN or an infinity was stored as text if its column became a `string` during the call. Repeating a
committed write with such a value raised `NotFoundError` once its branch was deleted.

**Cause:** These values are strings in JSON, so the client compared them with a schema that it fetched in a separate
request.

**Fix:** The check is deleted. Commits and JSON Lines take `{"$bytes": ...}` and `{"$float64": ...}`, which the server
refuses for a column of another type. That is another payload than the plain form, so after `write_id_reused` the client
resends the plain form, which can only replay or be refused.

**Cost:** The client needs a server of this release, and a load is refused after its upload. A commit makes one request
fewer. Repeating a committed load with such values uploads both forms.

**Tests:** `clients/python/tests/test_column_types.py`:
`test_a_column_that_becomes_a_string_during_the_call_refuses_bytes`,
`test_a_write_of_bytes_replays_after_its_branch_is_deleted`.
