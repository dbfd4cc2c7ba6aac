# Python sent periods, wide floats and decimals as other values

- **Found by:** a model tester of the clients.
- **Symptom:** A pandas period was stored as its ordinal, a `longdouble` among integers was truncated, a `timedelta64` in nanoseconds became an
  integer, and a `Decimal` parameter was compared as text. `ignore_unknown_columns` did not exempt a column of numbers and text.
- **Cause:** pyarrow, NumPy and msgspec convert those values without an error. The whole DataFrame was converted before the inexact columns were
  replaced.
- **Fix:** Those values are refused. An inexact column is replaced before the conversion.
- **Test:** `test_a_period_is_not_stored_as_its_ordinal`, `test_a_decimal_parameter_is_not_compared_as_text`, and cases of
  `test_an_object_column_is_not_converted` and `test_an_inexact_column_is_refused_only_if_the_table_has_it`, in
  `clients/python/tests/test_exact_values.py`.
