# Opposite resolutions gave two endpoint pairs different columns

- **Found by:** a model reviewer of merges.
- **Symptom:** After a merge, one pair of a relationship type had the source's columns and another the target's.
- **Cause:** The rule of one pair covered only the pairs without a rule.
- **Fix:** Rules that differ resolve no schema conflict of the type. They still apply to rows.
- **Cost:** None.
- **Test:** `opposite_resolutions_for_two_pairs_resolve_no_schema_conflict`.
