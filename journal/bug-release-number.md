# Format 3 was written under the release number 0.2.0

**Found by** a model tester of upgrades.

**How it showed.** `zograph members` and `--version` could not tell a build that writes format 3 from the release that writes format 2.

**Cause.** The version was not raised with the format.

**Fix.** The crates and the Python client have the version 0.3.0. Commit `d45d1a47` still reports 0.2.0.

**Test.** `the_release_number_is_that_of_the_changelog`.
