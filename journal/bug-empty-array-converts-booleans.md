# An empty NumPy array made Python load booleans as floats

- **Found by:** a model reviewer of the Python client.
- **Symptom:** The column `[np.array([]), [True, False]]` was stored as `[]` and `[1.0, 0.0]`. An array that starts with NaN had the same effect.
- **Cause:** pyarrow takes the array's `dtype`, while the check of object columns looked at its first element, and skipped a missing one.
- **Fix:** The check uses a zero of the array's `dtype`, and so refuses the column.
- **Test:** two cases of `test_an_object_column_is_not_converted`.
- **Cost:** none.
