# A Python stream waited for a frozen server

**Found by:** a model tester of the clients.

**Symptom:** With one of two servers paused, a streamed read took the request timeout of 35 s.

**Cause:** Streams bypassed the routine that probes a silent server.

**Fix:** They use it, with a second copy only if the server is frozen. While the body is read, a server that ignores a
probe for 2 s is left if another one answers.

**Cost:** With several servers, each chunk is read in a task.

**Tests:** `clients/python/tests/test_streams.py`: `test_a_stream_leaves_a_frozen_server`.
