# An import loses to an older generation

- **Found by:** A model tester of imports.
- **Symptom:** A single-file import that changed over 200,000 rows ran as a job. An older generation arrived meanwhile, and the job skipped the file and succeeded, although its guard held.
- **Cause:** The rule that keeps concurrently imported files applied to every job.
- **Fix:** If the index is small, or a guard names the changed file, the job builds a new plan on the latest version. A `conflict` would not do, because an indexer takes that to mean that the file is current.
- **Cost:** Such an import repeats its work, up to 10 times.
- **Test:** `load::serial_orders`: `the_guard_of_a_file_decides_between_two_imports`, `a_small_import_that_needs_a_job_is_serialized`.
