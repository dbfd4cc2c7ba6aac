# A replay of a change of the retention had another answer

- **Found by:** A model reviewer of write IDs.
- **Symptom:** It returned the present `min_retained_version` and inherited period, not those of the first answer.
- **Cause:** Both were read after the change, and not stored with its write ID.
- **Fix:** They are the stored result of the change.
- **Cost:** The request to the committer has one more field.
- **Test:** `replayed_retention_change_returns_its_original_answer`.
