# A DataFrame with rows but no columns loaded no row

**Found by** a model tester of the clients.

**How it showed.** The load into a table with a generated key succeeded, and added nothing.

**Cause.** pyarrow writes such a frame or table as a Parquet file with no rows.

**Fix.** The Python client refuses it. **Cost.** None.

**Test.** `test_rows_without_columns_are_refused`.
