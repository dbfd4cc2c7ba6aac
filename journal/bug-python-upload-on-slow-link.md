# The blocking Python client could not load over a slow link

**Found by:** a model tester of the clients.

**Symptom:** A load of 40 MB over 20 Mbit/s failed.

**Cause:** urllib3 sends a body within its connect timeout, which was 3 s. On slower links, eight concurrent parts would
also exceed the server's time limit.

**Fix:** The connect timeout applies only to connecting. The first part is uploaded alone, and each later group is sized
to take about 10 s.

**Cost:** One more round trip for an input of several parts.

**Tests:** `clients/python/tests/test_outcomes.py`: `test_sending_a_body_may_take_longer_than_connecting`,
`test_fewer_parts_are_uploaded_at_once_on_a_slow_link`.
