# Deleting a missing tag under a fenced write ID answered `not_found`

- **Found by:** the developers, who had listed it as a known issue.
- **Symptom:** The answer was `not_found` instead of `write_id_fenced`, and instead of `write_id_reused` under the ID of a commit. The same held
  for a missing pin, and for a tag of a missing version.
- **Cause:** These requests are refused without the committer, by code that read the record of a change but not the write-ID index.
- **Fix:** That code and the committer share `ChangeId::replay_change`.
- **Cost:** One more lookup for such a refusal, concurrent with the first.
- **Test:** `a_decided_write_id_is_reported_before_a_missing_tag_or_version`.
