# A timeout of an upload was an unknown outcome without an ID

**Found by:** a model tester of the clients.

**Symptom:** `load` raised `OutcomeUnknownError` whose `details` could not be passed to `get_write_status`.

**Cause:** The upload's own error was passed on, although an upload commits nothing.

**Fix:** A timeout of a request that changes no data raises `LimitExceededError`.

**Tests:** `clients/python/tests/test_outcomes.py`: `test_an_upload_that_times_out_is_a_definite_failure`.
