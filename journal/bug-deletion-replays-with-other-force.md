# A checked deletion replayed a forced one

- **Found by:** a model that read the code.
- **How it showed:** A deletion with `force=false` succeeded under the write ID of a forced one, which suggests that its commits were merged.
- **Cause:** The digest of a deletion omits `force`.
- **Fix:** The mode follows the payload and becomes the stored result, and a replay with the other mode is `write_id_reused`. Changing the digest was rejected:
  during a rolling upgrade, a resend through an earlier server would be refused although it had committed.
- **Cost:** Seven bytes for each deletion. One that an earlier release has committed replays in both modes.
- **Test:** `a_deletion_with_another_value_of_force_is_no_replay`.
