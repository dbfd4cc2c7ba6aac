# `--prune` neither deletes nor reports a new file

- **Found by:** A model tester of imports.
- **Symptom:** A file that another import created during a large import with `prune` remained, and was not in `kept_files`.
- **Cause:** The import watched only the files of its index and of its base version.
- **Fix:** It watches every file that it would prune. One that an import creates is kept and reported; one that another commit creates is a `conflict`.
- **Cost:** None measured.
- **Test:** `load::scip_history::racing_imports_with_prune_end_as_one_fresh_import_would`, which brings back a deleted test of convergence and also checks the result of each race.
