# The fork of a given-up branch has no diff, merge or row history (open)

- **Found by:** a model tester of backups.
- **Symptom:** These calls answer `not_found` for the given-up branch.
- **Cause:** By the code, `find_change_path` falls back to comparing layers on `VersionExpired`, but not on `NotFound`.
- **Fix and test:** none yet.
