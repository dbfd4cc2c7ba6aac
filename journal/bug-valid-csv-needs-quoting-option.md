# A valid CSV file with an address of two lines was refused

**Found by** a model tester of the [fix for unquoted files](bug-unquoted-csv-loses-rows.md).

**How it showed.** `Bob,"1 Main St` and `Springfield, IL"` needed `--quoting double`.

**Cause.** In a table of text, every line with the right number of commas is a valid row, so prose counted as valid both ways.

**Fix.** Two more signs show quoting. A writer that does not quote ends all lines alike, so a bare line feed in a file with CRLF is inside a field.
And it adds no space after a delimiter only between two quotes, so such a record is prose, unless a typed column confirms its lines as rows.

**What remains.** A valid file with neither sign, such as one column with line breaks, has the bytes of an unquoted one, and needs the option. An
unquoted file of text is misread if every later value between two quotes starts with a space.

**Cost.** None.

**Test.** `prose_of_several_lines_needs_no_option`.
