# The status call of a tag's write ID made every later backup fail

- **Found by:** A model tester who reviewed the write IDs of tags, pins and the retention.
- **How it showed:** A server on a backup answered `committed` for the ID of a tag, and `backup` then refused the copy as written to.
- **Cause:** The status of such a change also fences its ID against commits. The copy counted that fence as an effect, and took
  the committer role.
- **Fix:** A backup answers `committed` from a read.
- **Cost:** None.
- **Test:** `status_call_of_a_change_does_not_write_to_a_backup`.
