# A token with rights on `File` kept the edges of files out of an import

**Found by** a model tester of imports.

**How it showed.** It inserted deletion markers for absent files, and an administrator's large import skipped them.

**Cause.** Only imports and deletions of absent files needed the rights on all tables of the import.

**Fix.** No commit by a token that lacks one of those tables makes an import skip a file. The import fails with `conflict`, as after any other edit.

**Cost.** Three bytes in the log entry of such a commit.

**Test.** `a_large_import_skips_no_file_for_a_token_without_rights_on_its_edges`.
