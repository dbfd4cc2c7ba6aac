# A load truncates `float16` values among integers

- **Found by:** A model reviewer of the fixes to loads.
- **Symptom:** The object column `[numpy.float16(1.5), 2]` of a DataFrame was stored as 1.0 and 2.0.
- **Cause:** pyarrow infers `int64` for that mixture, and converts the floats without an error.
- **Fix:** The check of object columns refuses `float16` values whose only other numbers are integers.
- **Test:** `test_an_object_column_is_not_converted` in `clients/python/tests/test_exact_values.py`.
