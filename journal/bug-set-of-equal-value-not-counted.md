# SET of an equal value counted no updated row

- **Found by:** model testers of histories and of the protocol.
- **Symptom:** `updated` was 0, unlike for the `update` mutation.
- **Cause:** The write was skipped.
- **Fix:** It is made.
- **Cost:** Such rows are written, and count toward the limits of a commit.
- **Test:** `a_set_of_an_equal_value_counts_as_an_update` in `crates/zograph/tests/database/queries/update_jobs.rs`.
