# A large import that starts again overwrites newer files (open)

- **Found by:** a model tester of clients.
- **Symptom:** A file went back from generation 11 to 10, a deleted file returned, and `kept_files` was empty.
- **Cause:** `run_job` builds the next plan on the latest version and keeps only the index, so the skipped files become part of its base.
- **Fix and test:** none yet.
