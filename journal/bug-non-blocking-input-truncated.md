# Python took a pause of a non-blocking input for its end

- **Found by:** a model tester of the clients.
- **Symptom:** A load with `replace` succeeded with 500 of 1,000 rows.
- **Cause:** `read` returns `None` while such a file has no data.
- **Fix:** Any result of `read` other than `bytes` raises `TypeError` before the load starts.
- **Test:** `test_a_pause_of_a_non_blocking_file_is_not_its_end` in `clients/python/tests/test_exact_values.py`.
