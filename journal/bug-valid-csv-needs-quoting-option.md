# A valid CSV file with an address of two lines was refused

**Found by** a model tester of the [fix for unquoted files](bug-unquoted-csv-loses-rows.md).

**How it showed.** `Bob,"1 Main St` and `Springfield, IL"` needed `--quoting double`.

**Cause.** In a table of text, every line with the right number of commas is a valid row, so prose counted as valid both ways.

**Fix.** Two more signs show that a record is quoted. A writer that does not quote ends all lines alike, so bare line feeds in a record that ends with
CRLF are inside a field. And it does not put one space and a word after a delimiter only between two quotes, so such a record is prose, unless a typed
column confirms its lines as rows.

**Failed attempt.** The first version took any space for prose, and any bare line feed below a header with CRLF for quoting. A model tester lost the
rows of indented source lines, and of a body with other line ends than its header.

**What remains.** A valid file with neither sign, such as one column with line breaks, has the bytes of an unquoted one, and needs the option. An
unquoted file of text is misread if every later value between two quotes starts with one space and a word: it has the bytes of the address.

**Cost.** None.

**Test.** `prose_of_several_lines_needs_no_option`, `neither_indentation_nor_mixed_line_ends_show_quoting`.
