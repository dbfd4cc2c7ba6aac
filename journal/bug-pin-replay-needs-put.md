# The replay of a pin failed on a read-only backup

- **Found by:** A model tester of backups.
- **Symptom:** With credentials that cannot put objects, the replay of a pin's creation or renewal was `store_denied`.
- **Cause:** The expiry was computed first, and reading the store's clock puts a probe.
- **Fix:** After a denial, the write ID is looked up, as it was for a missing version. A load through a server uploads its input before
  it can be compared with the committed one, so that replay still needs puts; the manual says so.
- **Cost:** One read after a denied change of a pin.
- **Test:** `changes_of_pins_replay_in_a_copy_without_a_put`.
