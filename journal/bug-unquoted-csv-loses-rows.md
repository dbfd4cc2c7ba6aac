# A CSV file without quoting lost the rows between two quotes

**Found by** a model tester of known issues.

**How it showed.** Five rows with the texts `"`, `hello`, `there`, `"` and `end` loaded as two, if the delimiter was `,` or `;`.

**Cause.** The [check of ambiguous records](bug-unquoted-tsv-loses-rows.md) skipped those delimiters, so that exports would load.

**Fix.** It refuses a record of several lines for them too, unless some line of the file is invalid without quoting. An export shows its quoting: it
quotes every value of such a record, and the header of a single text column. A load of its directory states the quoting.

**Alternatives.** The rule for tabs would refuse `1,"a"`, and so many valid RFC 4180 files. Judging one record alone would refuse large files of prose
for one text whose lines resemble rows. The first version judged each chunk, so the outcome depended on its size.

**What remains.** A file that is not valid without quoting is read as RFC 4180, even if it is a faulty unquoted one. So are quotes within one line,
and a record in the form that an export writes.

**Cost.** A valid file that is also valid without quoting [needs `--quoting double`](bug-valid-csv-needs-quoting-option.md). Records with quotes are parsed twice until one is invalid without
them.

**Test.** `no_delimiter_loses_the_rows_between_two_quotes`, `an_export_whose_text_resembles_rows_needs_no_option`.
