# After a restore, a merge or diff was `not_found` instead of `damaged`

- **Found by:** A tester of the operator's tools.
- **Symptom:** A head was put back to before its deletion and second creation. A merge or diff of a fork of that second incarnation answered that the branch has no such version, which hid the restore.
- **Cause:** The check of the common history examines only the present incarnation of the other side, and a merge base or an origin is opened before its own check.
- **Fix:** A merge base or an origin that does not exist is `damaged`, and the message names the restore.
- **Test:** `a_merge_or_diff_that_needs_a_lost_incarnation_reports_the_restore`.
