# A merge of several bases undid a drop

- **Found by** the developers, who had listed it as a known limit. One base changed a table or column, another replaced it, and
  one side unified the two. Its old rows came back into the side that had accepted the drop.
- **Cause:** the base had only the new object, so the old rows counted as added.
- **Fix:** the rows and values of the old object are ambiguous in the base, so they conflict where the sides differ.
- **Tests:** `schema_merges/several_bases.rs`: `unified_object_conflicts_with_the_accepted_drop_of_the_old_one`. Two tests in
  `criss_cross.rs` and the simulator's model asserted the old rule, and now expect the conflicts.
