# A retried creation restored a revoked token

**Found by** a model tester of the operator's tools. The put of a new token lost its reply, the token was revoked
through another server, and the first server stored it again.

**Cause.** The retry took the token's absence as proof that its put had not been applied.

**Fix.** Each revision of the list is one creation or one revocation. After an unconfirmed swap the server compares the
list with the one that it tried to replace, and continues only if the differences leave no two revisions unexplained.
Otherwise it answers `outcome_unknown`. A rejected swap counts as unconfirmed, since an intermediary may have sent it
twice. A change also checks its caller's token in the list that it replaces, so a revoked token cannot create a
successor.

**Cost.** One more get for each creation and each failed swap. A creation whose swap fails while another token is both
created and revoked answers `outcome_unknown`.

**Tests.** `revocation::creation_whose_reply_is_lost_does_not_undo_a_revocation`,
`revocation::revoked_token_creates_no_token_on_a_server_that_has_it_cached`.
