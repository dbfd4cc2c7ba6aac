# A load changed the values of a DataFrame's object column

**Found by:** a model tester of the clients.

**Symptom:** A timestamp without a time zone was stored as UTC, nanoseconds were cut, an integer became microseconds,
and `True` became 1.0.

**Cause:** pyarrow infers one type for an object column, and converts the other values to it without an error.

**Fix:** Object columns, their lists, categories and a named index are checked before the conversion.

**Cost:** One more pass over each object column.

**Tests:** `clients/python/tests/test_exact_values.py`: `test_an_object_column_is_not_converted`.
