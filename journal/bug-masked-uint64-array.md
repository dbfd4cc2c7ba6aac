# A masked `uint64` array without masked elements did not load

- **Found by:** a model reviewer of [the fix for rare values](bug-python-load-changes-rare-values.md), which introduced it.
- **Symptom:** Python's `load` raised `TypeError` for such an array in an `object` column.
- **Cause:** `MaskedArray.max` has no parameter `initial`.
- **Fix:** `_list_elements` converts the array with `np.asarray` first. Masked elements are still refused.
- **Test:** `test_an_exact_object_column_is_loaded`.
