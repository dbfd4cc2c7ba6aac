# A large import skipped a file for an older generation

- **Found by:** a model reviewer of loads.
- **Symptom:** An import of generation 5 and a concurrent guarded import of generation 4 both succeeded, and the file had generation 4. Both serial
  orders give 5.
- **Cause:** The large import ordered the other commit after itself, where that commit's guard would have failed.
- **Fix:** The result of an import names the columns of its `less_than` guards. A large import starts again if a file that it would skip has a lower
  value in one of those, or is a deletion marker with a lower value in any column of `file_values`.
- **Cost:** Such an import does its work again, up to ten times. The stored result of a guarded import has the new field `generation_columns`.
- **Test:** `a_large_import_overwrites_a_guarded_older_generation` in `crates/zograph/tests/database/load/serial_orders.rs`.
