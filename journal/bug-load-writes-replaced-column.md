# A load succeeds without its values if their column was replaced

- **Found by:** Model testers of branches and of imports.
- **Symptom:** A commit dropped a column and added one of the same name while a load ran. The load succeeded, and its version had none of its values. For an import this lost the generation that guards compare.
- **Cause:** The check of the schema compared columns by ID only.
- **Fix:** The plan has its base version, and fails with `conflict` if a name of the table or of its columns has passed to another since. It also compares the owner column of each owned table, not only its ID.
- **Cost:** The payload that publishes a load has changed, so its server and the committer need the same release.
- **Test:** `load::serial_orders::a_load_fails_if_a_name_passes_to_another_column_or_table`.
