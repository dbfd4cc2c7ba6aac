# A tag and a commit could share a write ID

- **Found by:** model testers of the core and of the operator's tools.
- **Symptom:** Both took effect. If the commit's request was lost, the status was `committed`, for the tag.
- **Cause:** Changes and commits were recorded in different trees, and neither looked at the other.
- **Fix:** A change refuses a committed ID, and fences its own. A write that meets a fence looks for a change, and then answers `write_id_reused`. An
  ordinary commit needs no further lookup.
- **Cost:** One row in the write-ID index for each change. A program that gave a commit and its tag one ID needs two.
- **Test:** `a_change_and_a_commit_cannot_share_a_write_id` in `crates/zograph/tests/database/outcomes.rs`.
