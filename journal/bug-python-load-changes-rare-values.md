# Python's load changed rare kinds of values

- **Found by:** a model tester of clients (the first four), and a comparison of all pairs of about 60 values with pyarrow's output.
- **Symptom:** A masked element was stored, `np.uint64(2**64 - 1)` among floats became -1.0, periods of an Arrow table became integers, and a
  `date64` of -1 ms became 1970-01-01. In an `object` column, `True` after a `float32` NaN became 1.0, a `Timestamp` of the year 0 became one
  of 1972, a `datetime64[10s]` lost its factor, and a UTC offset lost its microseconds. A `date64` of 2^32 days wrapped around.
- **Cause:** pyarrow converts them without an error. `_find_problem` did not check them, and nothing checked Arrow inputs.
- **Fix:** All are refused. The server refuses periods by their extension name, which also covers Parquet files that pandas wrote.
- **Elsewhere:** Commits and parameters are encoded without pyarrow. There a masked element is null, and the other NumPy and pandas values
  keep their value or raise an error.
- **Cost:** One more pass over the types of an `object` column. A Parquet file with periods no longer loads into an `int64` column.
- **Tests:** `test_an_object_column_is_not_converted`, `test_an_arrow_period_is_refused_unless_its_column_is_ignored` and
  `test_a_date64_is_loaded_only_if_it_is_a_whole_day_in_range`.
