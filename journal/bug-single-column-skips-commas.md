# A load of one column skipped a value of commas

**Found by** a model tester of the clients.

**How it showed.** Of the lines `text`, `if`, `,` and `(`, the load stored two rows, with success.

**Cause.** A header with one name shows no delimiter, so the reader takes `,`. The line was then a blank record with two fields.

**Fix.** In a file with one `string` column, a record with several fields is never blank. It is refused like any other line with a comma;
`--delimiter` or quotes load it.

**Cost.** None.

**Test.** `a_value_of_commas_in_a_single_column_is_not_skipped`.
