# A Python stream that broke in its first batch raised a conflict

**Found by:** a model tester of the clients.

**Symptom:** `ConflictError`, if any commit landed before the retry.

**Cause:** The retry had no cursor and so read a later version, but its header was compared with the first one.

**Fix:** Headers are compared only when a cursor continues the stream.

**Tests:** `clients/python/tests/test_streams.py`: `test_a_stream_without_a_whole_batch_restarts_at_any_version`.
