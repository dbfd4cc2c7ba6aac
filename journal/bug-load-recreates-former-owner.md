# A load that omitted the owner column created a deleted owner again

- **Found by:** a model tester of the core, which compared each load with a serial run.
- **Symptom:** After a concurrent deletion of the owner, the load created it again with null columns, or failed with a false `constraint_violation`.
- **Cause:** The check of deleted nodes probed the loaded entries of the owner index. Those have the owners of the first check, not the ones that the
  omitted column has since got.
- **Fix:** Owned tables are corrected before their owners are checked, and the probe reads the corrected index.
- **Test:** `a_load_that_omits_the_owner_column_does_not_depend_on_the_former_owner` in `crates/zograph/tests/database/load/serial_orders.rs`.
