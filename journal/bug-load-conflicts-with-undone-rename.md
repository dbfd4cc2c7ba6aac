# A load failed beside a rename that was undone

- **Found by:** the simulator, in 1 of 12,000 seeds.
- **Symptom:** A column was renamed while a load ran, and a restore gave it its name back. The load failed with `conflict`, although the manual lets it continue beside a rename.
- **Cause:** The load used the check of `unchanged_since`, which knows only that a name was released, and not which column had it.
- **Fix:** The load has the schema of its base, so it compares the IDs that each name denotes then and now.
- **Test:** `a_load_continues_if_a_rename_is_undone`.
- **Cost:** none.
