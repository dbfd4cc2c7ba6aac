# A pruning import failed if a file that it had kept was then deleted

- **Found by:** a model tester of the clients, in 6 of 60 random large imports.
- **Symptom:** `conflict` for a row that the file owned in a user's table, although nobody had written that row.
- **Cause:** Keeping the file restores the row with a correction. Any later change of a corrected row was a conflict, even its deletion.
- **Fix:** That deletion makes the import correct the rows of the kept file again.
- **Test:** `a_large_import_follows_a_deletion_in_a_file_that_it_has_kept`.
