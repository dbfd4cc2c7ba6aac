# Merges of two bases run one at a time beside writers of other rows (open)

- **Found by:** A tester of the [guard of rows in which the bases differ](bug-concurrent-commit-avoids-conflict-of-two-bases.md), which causes it.
- **Symptom:** Four clients kept writing four rows of `main` in which the bases differ. Twelve one-row merges took 2 to 12 s instead of 0.4 s, with a dev build and the emulator's `s3` profile. The tester's 60 merges took 64 s instead of 1 s. All landed.
- **Cause:** Each merge is planned again after a commit to such a row, until it takes a lease. Their leases cover the same rows, so they queue.
- **Why the guard stays:** Without it, a merge can lose a write silently.
- **Possible fix, not tried:** A concurrent commit can only matter if a side's own commits have written the row or include more than one merge.
- **Expected to fail:** `test_writers_of_other_rows_do_not_delay_merges_with_two_bases`.
