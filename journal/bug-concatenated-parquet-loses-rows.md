# Concatenated Parquet files load in part

- **Found by:** A model tester of file formats.
- **Symptom:** `cat part-*.parquet | zograph load` succeeded with the rows of the first file only.
- **Cause:** The last footer's offsets were applied to the whole input, and matched the pages of a first file with the same layout.
- **Fix:** If there are bytes that the footer does not account for, the reader looks for the start of a file within that many bytes, and refuses the input if it finds one. A gap alone is accepted, since a footer need not give the length of a Bloom filter.
- **Cost:** A read of as many bytes as the gap has.
- **Test:** `exact_values::concatenated_parquet_files_are_refused` in `zograph-formats`.
