# `set_owner` stores rows without their owner

- **Found by:** A model tester of mutations.
- **Symptom:** A commit declared an owner and then repaired one of two rows that named a missing node. It succeeded, and `verify` reported the other row.
- **Cause:** One row stood for each owner in the final check, which read the owner of that row at the end of the commit.
- **Fix:** The owners themselves join the check: each must exist at the end, or have no rows.
- **Cost:** Rows that are already stored remain. `verify` names them, and docs/data-model.md shows the repair.
- **Test:** `owners::set_owner_checks_every_row_of_a_missing_owner` in `zograph-graph`.
