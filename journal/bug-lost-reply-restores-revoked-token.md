# A retried creation restored a revoked token

**Found by** a model tester of the operator's tools. The put of a new token lost its reply, the token was revoked
through another server, and the first server stored it again.

**Cause.** The retry took the token's absence as proof that its put had not been applied.

**Fix.** Whoever removes a token from the list first writes `access/removals/HASH`. After an unconfirmed swap the creator
looks for that object, and if it exists answers with the revoked secret. A rejected swap counts as unconfirmed, since an
intermediary may have sent it twice. A change also checks its caller's token in the list that it replaces, so a revoked
token cannot create a successor.

**Failed attempt.** Counting the revisions that no difference between two lists explains
[refused healthy creations](bug-creation-beside-cleanup-is-unknown.md).

**Cost.** One more get for each creation, and up to three for each failed swap. One put and one small object for each removal.

**Tests.** `revocation::creation_whose_reply_is_lost_does_not_undo_a_revocation`,
`revocation::revoked_token_creates_no_token_on_a_server_that_has_it_cached`.
