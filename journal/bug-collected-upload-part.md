# `gc` deleted an upload part that had just been sent again

- **Found by:** The developers, who had listed it as a limit.
- **How it showed:** The part was acknowledged, and its load failed with `not_found`.
- **Cause:** A part that was sent again overwrote the object that the collector had listed as seven days old, and a
  deletion has no condition.
- **Fix:** Each part is stored under a new name, as every other immutable object is. Names without a nonce are still
  read and collected.
- **Cost:** A load lists its parts first. A part that is sent twice is stored twice until the load commits. A server of
  an earlier release does not find the new names.
- **Test:** `collector_paused_at_any_request_keeps_a_part_that_is_sent_again`.
