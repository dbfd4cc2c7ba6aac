# An empty NumPy array makes Python load booleans as floats (open)

- **Found by:** a model reviewer of the Python client.
- **Symptom:** The column `[np.array([]), [True, False]]` was stored as `[]` and `[1.0, 0.0]`.
- **Cause:** pyarrow takes the type of the empty array, for which the check of object columns sees no element.
- **Test:** `test_an_empty_array_does_not_convert_the_lists_of_other_rows`, which is expected to fail.
