# A large query result had no rows for msgspec

**Found by:** a model tester of the clients.

**Symptom:** `msgspec.json.encode`, `to_builtins` and `asdict` gave no rows for a `QueryResult` above 32 MiB.

**Cause:** The blocking client fetched such rows lazily, through a property. msgspec reads the struct's slot, which held
an empty list.

**Fix:** `query` fetches the rows before it returns, as the asyncio client did, and the lazy subclass is deleted.

**Cost:** `to_arrow` and `to_pandas` of such a result now convert Python rows. `query_arrow` and `query_pandas` are
unchanged.

**Tests:** `clients/python/tests/test_streams.py`: `test_a_large_result_has_the_forms_of_a_small_one`.
