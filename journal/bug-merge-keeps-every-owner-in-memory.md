# A merge kept every changed owner in memory

- **Found by** a model tester of branches. Six million new owners took a server past its memory limit.
- **Cause:** every changed row of a table of owners became a unit, with its key in memory and its hash in the plan.
- **Fix:** an owner whose rows the applied side has not changed is a unit only if its own row conflicts or is deleted. A
  concurrent write of any other is found among the plan's changes.
- **Cost and limits:** owners whose rows change, or that are deleted, are still held in memory without a reservation.
- **Tests:** `schema_merges/busy_targets.rs`: `plan_does_not_grow_with_the_owners_that_cannot_conflict`.
