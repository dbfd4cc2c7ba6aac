# A load failed beside a restore that removed a column

- **Found by:** the simulator, seeds 11089 and 34394 at `3e8f4a2`.
- **Symptom:** While a load ran, a version from before one of its columns was restored. The load failed with `conflict`, although it continues beside a drop.
- **Cause:** A stored row may have only columns that its table has or lists as dropped. The restored definition has no record of the column.
- **Fix:** The load's commit adds the column to that list. If the column returns after a catch-up, whose rows lack its values, the load fails as it does for a dropped one.
- **Cost:** The payload that publishes a load has one more field.
- **Tests:** `load_continues_if_a_restore_removes_a_column`, `load_loses_no_value_of_a_column_that_restores_remove_and_bring_back`.

Simulator seed 86603 then failed: a restore brought such a column back during a later load, which rightly failed with `conflict`. The model did not know that
the earlier load had recorded the column as dropped. It now accepts that conflict for a column that existed during a committed load, and the seed is a regression seed.
