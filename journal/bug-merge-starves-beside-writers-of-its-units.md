# A merge never landed if one of its units changed after every check

- **Found by:** a review of the merge's catch-up.
- **Symptom:** Beside 16 writers of one owned row, a merge with `on_conflict` failed with `conflict` after 32 checks.
- **Cause:** Only the merging process can decide a unit, so the merge needs one round trip without a commit to it. An ordinary write that
  keeps losing reserves its reads, but that reservation ended with each refusal.
- **Fix:** The refusal after every tenth check, and the first of the fourth plan, keeps the plan's reads reserved for the next write with its
  write ID, for at most 2 s. A reservation only orders requests, so no outcome depends on it.
- **Cost:** The writers of the merged owned tables and of their owners wait for that round trip. A merge whose check takes over 2 s can still fail.
- **Tests:** `merge_lands_although_its_unit_changes_after_every_check`; `reservation_of_a_stale_plan_ends_with_its_resend_or_its_timeout`.
