# The name of a repository had no limit

**Found by** a model tester of imports.

**How it showed.** Imports without documents stored names of 15 MB as permanent keys, and the server exceeded `--memory-mib`.

**Cause.** The name was checked only as part of a path.

**Fix.** The name and the project root may each have 4,096 bytes.

**Cost.** None.

**Test.** `an_index_without_documents_has_limits_on_its_name_and_root`.
