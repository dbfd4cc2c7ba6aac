# After partial merges, a merge of two bases had a false conflict

- **Found by:** The simulator (`--topology partial`, seeds 200335 and 201341).
- **Symptom:** A side had changed a value and changed it back, on two branches. The merge took that for a conflict, so `on_conflict=source` overwrote the other side's change.
- **Cause:** The check of [two bases](bug-merge-depends-on-order-of-bases.md) looks at the value before a side's first change. It ordered the changes by the ancestors of the whole state, which omit those of partial merges, so a later change could come first.
- **Fix:** They are ordered by their ancestors in the table. Among equals, one that differs from the base comes first, so no name matters.
- **Test:** `changes_are_ordered_by_the_ancestors_of_their_table_after_a_partial_merge`.
