# `outcome_unknown` of a token change lacked its write ID

- **Found by:** A model tester of the HTTP API under faults.
- **Symptom:** After a store fault or a timeout, `POST` and `DELETE /v1/tokens` answered 504 with no `write_id` in `details`.
- **Cause:** A request recorded its write ID only together with a branch, and a token change has none.
- **Fix:** Both handlers record the ID, and it is added to their own and to an interrupted request's error.
- **Cost:** None.
- **Test:** `unknown_outcome_of_a_token_change_has_its_write_id`.
