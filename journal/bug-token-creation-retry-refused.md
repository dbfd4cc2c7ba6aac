# The resend of a token's creation is refused after a store outage (open)

- **Found by:** a model reviewer of the fix for [late copies](bug-late-copy-of-token-change.md), which caused it.
- **Symptom:** The store answered 503 for 14 s. `token create` then exited with 2 and advised revoking a token that did not exist.
- **Cause:** The creation claims its write ID first, and a later fault is still answered as retryable.
- **Test:** None yet.
