# Python rounded a UTC offset to minutes

**Found by:** a model tester of the clients.

**Symptom:** A `datetime` with the offset +05:21:10, as Asia/Kolkata has in 1900, was stored 10 s late.

**Cause:** msgspec writes RFC 3339, whose offsets have no seconds, and rounds them.

**Fix:** Such a value is converted to UTC. Other values keep their text, and so their digests.

**Cost:** A body that contains a timestamp is traversed in Python and encoded twice. A load of 200,000
dictionaries of three fields, one a timestamp, took 0.64 s of the client's CPU instead of 0.35 s (one run on a busy machine).

**Tests:** `clients/python/tests/test_exact_values.py`: `test_a_utc_offset_keeps_its_seconds`.
