# A pruned file kept the rows that it had got during the import

**Found by** a model tester of imports.

**How it showed.** A row that a commit added beside a large `--prune` stayed for good, owned by a deletion marker.

**Cause.** The import looked for concurrent rows only if their owner was absent afterwards. A marker is present.

**Fix.** The writes of rows that pruned files own are conflict keys, and the import fails with `conflict` after one.

**Cost.** Eight bytes in the plan for each pruned file.

**Test.** `a_large_import_fails_if_a_file_that_becomes_a_marker_gets_an_owned_row`.
