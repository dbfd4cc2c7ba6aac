# Reading a table with pandas and loading it back turned NaN into null

- **Found by:** a model tester of loads.
- **Cause:** `read_pandas` put nulls and NaNs into one NumPy column, in which NaN is the missing value.
- **Fix:** A float column that holds a NaN has the type `ArrowDtype`, which tells them apart, also from `query_pandas` and `to_pandas`.
- **Rejected:** Loading every NaN as NaN. The manual says that it is null, and programs rely on that for missing values.
- **Cost:** The type of such a column differs from that of other float columns.
- **Test:** `test_a_data_frame_that_was_read_loads_with_its_nans_and_nulls`.
