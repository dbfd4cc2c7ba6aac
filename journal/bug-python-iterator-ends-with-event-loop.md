# A blocking iterator ended with an event loop

**Found by:** a model tester of the clients.

**Symptom:** An iterator of `Client` whose first item was taken inside `asyncio.run` ended normally after that call,
with 100 of 1,000 rows.

**Cause:** It drives asynchronous generators. The running loop registered them, and closed them at its shutdown.

**Fix:** The thread's generator hooks are cleared during each step.

**Tests:** `clients/python/tests/test_streams.py`: `test_a_blocking_iterator_outlives_an_event_loop`.
