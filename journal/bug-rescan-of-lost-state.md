# `backup --rescan` could not repair the state or the marker of a copy

- **Found by:** A model tester of the operator's tools, as a lead.
- **How it showed:** With a damaged `backup/state`, every later backup failed as `damaged`.
- **Cause:** The state and the marker of `main` were the only evidence that a store is an unwritten backup of this source.
- **Fix:** A rescan takes the database's ID from the head of `main`. It writes a new state if the source continues every head, which a
  committer of the copy would have ended, and the tokens are those of the source or of the last backup. It refuses a copy that has
  also lost a head. A committer that finds no state creates a detached one, which excludes a concurrent rescan.
- **Cost:** A rescan reads the heads of the copy once more.
- **Tests:** `rescan_repairs_the_state_and_the_marker_of_a_copy`, `rescan_refuses_a_copy_that_has_lost_its_state_and_a_written_head` and
  `commit_in_a_copy_without_a_state_excludes_a_concurrent_rescan`.
