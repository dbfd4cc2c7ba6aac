# A SCIP import drops the documentation of overloads

- **Found by:** A model tester of the clients.
- **Symptom:** For a Python function with `@overload`, `documentation` had the first stub and not the docstring.
- **Cause:** Only the first `SymbolInformation` of a symbol in a document was read.
- **Fix:** The distinct texts of all are joined, and the relationships of all are imported.
- **Cost:** The next import rewrites those rows and their `content_hash`.
- **Test:** `load::scip::every_description_of_an_overloaded_symbol_is_imported`.
