# A valid CSV file with an address of two lines is refused (partly open)

**Found by** a model tester of the [fix for unquoted files](bug-unquoted-csv-loses-rows.md).

**How it showed.** `Bob,"1 Main St` and `Springfield, IL"` needed `--quoting double`.

**Cause.** In a table of text, every line with the right number of commas is a valid row, so prose is valid both ways.

**Fix.** A writer that does not quote ends all lines alike. So a record that ends with CRLF, like the header, and has only bare line feeds in its
quotes is read as quoted. Excel and Python's `csv` write that form.

**Failed attempts.** A space after each delimiter in the quotes counted as a sign of prose. A model tester then lost the rows of indented source
lines. With exactly one space and a word, the two rows `a,"b` and `c, d"` still became one, so the sign was removed. A bare line feed alone lost the
rows of a body with other line ends than its header.

**What remains.** With one kind of line ending, the address has the bytes of two unquoted rows. Loading either misreads the other, and a refusal that
names the option is the lesser harm.

**Cost.** None.

**Test.** `bare_line_feeds_in_a_record_that_ends_with_crlf_need_no_option`, `neither_indentation_nor_mixed_line_ends_show_quoting`.
`an_address_of_two_lines_needs_no_option` is expected to fail.
