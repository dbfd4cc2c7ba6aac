# A rewritten CSV export loads with the formula escape as data

- **Found by:** A model reviewer of the fixes to loads. No release had the fault.
- **Symptom:** After Python's `csv` module had read and written an export, a load stored `@staticmethod` as `'@staticmethod \t` and exited with 0. In a key column, every such row was duplicated.
- **Cause:** To keep [foreign values of that form](bug-ambiguous-csv-inputs.md), the reader removed the escape only from quoted fields. A writer with minimal quoting drops those quotes.
- **Fix:** That change is undone. Editing an export is ordinary use, and the form of the escape was chosen because data is very unlikely to have it.
- **Cost:** An unquoted foreign value in that form needs `--exact-text` again.
- **Test:** `exact_values::the_formula_escape_is_removed_with_or_without_quotes` in `zograph-formats`.
