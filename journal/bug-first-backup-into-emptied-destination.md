# A first backup publishes into an emptied destination (open)

- **Found by:** a model tester of backups.
- **Symptom:** It exits with 0, and every read of the copy is `damaged`.
- **Cause:** An emptied store satisfies the expected absence of `backup/state`. `check_destination_id` should also require that `branch-names/main` holds the ID of the copy.
- **Fix and test:** none yet.
