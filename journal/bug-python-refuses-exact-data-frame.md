# A load refuses DataFrames that it can store exactly

- **Found by:** A model reviewer of the fixes to loads. No release had the fault.
- **Symptom:** With `ignore_unknown_columns`, a mixed object column that the table lacks failed the load. So did dates among naive timestamps at midnight.
- **Cause:** The [check of object columns](bug-python-object-column-converted.md) ran on every column, and refused every mixture of dates and timestamps.
- **Fix:** Only the server knows which columns it ignores. With that option, the client replaces an inexact column by a struct, which no column type accepts, and whose field name describes the problem. A timestamp at midnight without a time zone may follow a date.
- **Cost:** With that option, the error for a column that the table has comes after the upload.
- **Test:** `test_an_inexact_column_is_refused_only_if_the_table_has_it` and `test_an_exact_object_column_is_loaded` in `clients/python/tests/test_exact_values.py`.
