# The resend of a token's creation was refused after a store outage

- **Found by:** a model reviewer of the fix for [late copies](bug-late-copy-of-token-change.md), which caused it.
- **Symptom:** The store answered 503 for 14 s. `token create` then exited with 2 and advised revoking a token that did not exist.
- **Cause:** The creation claims its write ID first, and a later fault was still answered as retryable.
- **Fix:** That fault is answered with `write_id_fenced`: no copy of the request will create a token. The command line and Python then
  send it under a new ID, up to three in all.
- **Rejected:** Letting the resend take over the claim. The store is failing, so the first copy cannot record that it has stopped.
- **Cost:** Other HTTP clients must choose the new ID themselves.
- **Tests:** `creation_that_fails_after_its_claim_asks_for_a_new_write_id`, `a_token_creation_is_repeated_after_its_write_id_is_fenced` and
  `test_a_token_creation_replaces_a_fenced_write_id`.
