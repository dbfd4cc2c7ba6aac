# A CSV load skipped a row of nulls

**Found by** a model tester of loads.

**How it showed.** With the header `_id,name,size`, the line `,,` was skipped. So were the empty lines of a file with only `_id`, a key of white
space, and a first line of tabs without a header.

**Cause.** A line without values counted as blank whenever the header had a key column, and leading blank lines never reached the CSV reader.

**Fix.** Such a line is parsed as a row. It is skipped only if that fails, and is refused otherwise.

**Alternatives.** Loading it would turn the empty rows that spreadsheets append into nodes.

**Cost.** A file with a blank line that is also a valid row needs an edit.

**Test.** `load_refuses_a_blank_line_only_if_it_is_also_a_valid_row`, `load_skips_neither_a_first_row_of_nulls_nor_a_key_of_white_space`.
