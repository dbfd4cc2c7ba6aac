# DataFrames of results changed values

**Found by:** a model tester of the clients.

**Symptom:** `to_pandas` gave a map the keys of other rows, turned `[1]` into `[1.0]`, and parsed the string `'NaN'` of
a typed result. A date of the year 0000 raised `ValueError`.

**Cause:** Nested values passed through an Arrow array, and `datetime.date` has no year 0.

**Fix:** `to_pandas` takes nested values from the rows, and parses no string of a typed result. The year 0000 stays
text. `query_pandas` still has Arrow's one type per column, which the manual now states.

**Tests:** `clients/python/tests/test_exact_values.py`: `test_a_data_frame_has_the_values_of_the_rows`,
`test_the_year_zero_stays_text_in_a_data_frame`.
