# Inputs that load although they are not what their author meant

These are known issues. Each could be fixed only as far as its bytes differ from those of a valid input.

| Input | Can it be told from a valid one? | Outcome |
|---|---|---|
| A pipe that ends between two lines | No. `(echo id; echo 1; exit 1)` and the same with `exit 0` deliver the same bytes and the same end of file, and a reader cannot get the writer's exit status. RFC 4180 also allows a last line without a line break, so a cut inside the last field is valid too | Open. A truncated gzip or zstd stream is refused, and so is a [truncated file of an export](bug-truncated-export-loads.md), whose manifest has the missing information |
| A row of totals | No. `name,size\na,1\nb,2\nTotal,3` is also the export of a table with a row named `Total`, which must load. A total whose key is empty, or whose label does not fit its column, is refused | Open |
| A foreign value in the form of the formula escape | No. `id\n"'=1+1 \t"\n` is byte for byte the export of the value `=1+1`, and existing exports must load without options. Without the quotes, it is that export after another program has rewritten it | Open; `--exact-text` keeps it. Removing the escape only from quoted fields was [tried and undone](bug-rewritten-export-keeps-formula-escape.md) |

No reader can fix these, so they are limits in the manual. `tests/known_issues/test_ambiguous_inputs.py` has an expected failure for each.
