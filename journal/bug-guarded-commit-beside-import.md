# A large import skipped a file for a commit whose guard would have failed after it

**Found by** a model tester of imports.

**How it showed.** A `delete` with `equals` on the old `content_hash`, or an import with `exists: false`, ran beside a large import. The file was gone
or old, which no serial order gives.

**Cause.** To skip a file orders the import first, but the guard had been checked on the rows before the import.

**Fix.** The log marks a commit with `expected_version`, or with a precondition on a table that an import writes, and the import fails with `conflict`
instead of skipping. `less_than` is exempt if the file then has that bound as its value, because the import compares generations itself.

**Failed attempt.** The mark replaced the list of absent files, so the import created one that the commit had deleted. The list now stays
(`a_large_import_creates_no_file_that_a_guarded_commit_has_deleted`).

**Cost.** Mutations of a code graph's `File` are decoded twice. Such guarded commits fail a large import of their files, and guarded imports any
pruning one of their repository.

**Test.** `a_large_import_skips_no_file_for_a_commit_whose_guard_might_fail_after_it`.
