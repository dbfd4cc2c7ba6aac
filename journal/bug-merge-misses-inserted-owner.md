# A merge missed the conflict of an owner that was inserted while it ran

- **Found by:** A model tester of merges.
- **Symptom:** The target had deleted an owner with its rows, and the source one of those rows. A commit that inserted the owner again made the merge a conflict if it came first, and not if it landed during the merge.
- **Cause:** A unit whose owner exists on neither side has no conflict, and `affects_decision` took any later value of an owner for harmless unless the source had changed that row. The source can have rows without their owner in three ways, and each had the bug: it lacks the table of the owners, it does not declare the ownership, or a partial merge omits that table.
- **Fix:** The plan guards the owner's row if the unit would conflict once the target has it, also after deciding that unit again.
- **Rejected:** A guard for every owner that both sides lack. Two sides that have deleted the same million files would exceed the memory for the keys of conflicts.
- **Cost:** Such an owner counts towards that memory like a conflicting one.
- **Test:** `an_owner_that_is_inserted_during_a_merge_conflicts_like_an_earlier_one`, `an_inserted_owner_conflicts_if_both_sides_have_its_table`, `an_inserted_owner_conflicts_if_a_partial_merge_omits_its_table`.
