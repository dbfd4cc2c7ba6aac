# CSV that is safe in a spreadsheet and loads back exactly

An export wrote `=1+1` as it was, and warned. The default has to be safe, and `export - | load T=-` has to stay exact
without options. A foreign file with the literal `'-'`, which code graphs contain, must also load unchanged.

| Option | Why not |
|---|---|
| An apostrophe, recorded in the manifest | A single file or a pipe has no manifest, and would load with the apostrophe |
| Always remove an apostrophe before a formula | Changes `'-'` in foreign files |
| A marker in the header (quoting, byte-order mark) | The header is written before any value is seen, so every export would change; other writers produce each such pattern |
| A different line ending on escaped rows | Lost by anything that reads text with universal newlines |
| An apostrophe and U+2060 | A spreadsheet that reads the file as Windows-1252 would show it as other characters |
| An apostrophe and a tab before the text | A reader that splits at tabs would start a cell with the formula |
| **An apostrophe before, a space and a tab after** | Chosen: ASCII, invisible, and very unlikely in data. Text that has this form is escaped again |

Only the last was built, and no spreadsheet was run. The remaining cost: a foreign file whose value has exactly this
form needs `--exact-text`.

A row equal to the header is quoted, since the reader refuses a repeated header. If every name needs quotes anyway, the two
cannot differ, and the reader takes the line for a row.
