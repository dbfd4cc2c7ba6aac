# Each page of branches listed all intents after a lost head was put back

- **Found by:** a model reviewer of the fix in `bug-backup-omits-branch-lost-in-format-1.md`, which caused it. No release had it.
- **Symptom:** With 100 branches of 200 commits, a page of branches took 2.4 to 3.2 s instead of 0.5 to 0.7 s.
- **Cause:** `lost-heads/OWNER` stays after the head is put back, and any such marker made `list_lost_owners` list `intents/`.
- **Fix:** It first ignores the markers whose owners have a head.
- **Cost:** While such a marker exists, each page of branches still lists all heads.
- **Test:** `marker_of_a_lost_head_that_was_put_back_causes_no_listing_of_intents`.
