# A TSV file without quoting lost the rows between two quotes

`awk`, `mysql --batch` and PostgreSQL's text `COPY` never quote. The reader took a field that starts with `"` for a quoted one, so five
rows with the texts `"`, `hello`, `there`, `"` and `end` loaded as two, with no error. `"Help"` lost its quotes in the same way.

| Option | Result |
|---|---|
| Never read quotes in TSV | Silently wrong for pandas, R and Excel, which do quote |
| Refuse every quoted field of a TSV file | Refuses files that have only one valid reading |
| Read the whole file both ways first | A second pass, which a pipe and the parallel chunks do not allow |
| **Refuse a record whose lines are also valid rows without quoting** | Chosen. Only records with a quoted field are parsed twice |

A quoted column name, `""` and a doubled quote within one line count as evidence of a quoting writer. `"""text"""` does not, since it is a Python docstring.
Files with `,` or `;` have [a narrower rule](bug-unquoted-csv-loses-rows.md). A file with one column is judged by its name.

The first version required every line of the record to be a valid row. A model tester showed that one short row between the quotes then hid the loss, so only the first and last lines count.
