# A Parquet file of pandas duplicated the rows that it should update

**Found by** a model tester of the clients.

**How it showed.** An export was read with pandas, indexed by `_id`, edited and saved as Parquet. Its load added a copy of every row.

**Cause.** pandas stores an index of consecutive integers only as a range in the file's metadata. The load saw no `_id`, and generated keys.

**Fix.** A file is refused if such a range has the name of a column that it lacks.

**Alternative.** Computing the values would give rows the wrong keys after another tool has reordered them and kept the metadata.

**Cost.** None.

**Test.** `a_range_index_of_pandas_is_refused_if_it_is_an_omitted_column`.
