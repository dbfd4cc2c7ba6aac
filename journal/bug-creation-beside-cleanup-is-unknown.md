# Token creations failed while expired tokens were revoked

**Found by** a model that reviewed [the fix of retried creations](bug-lost-reply-restores-revoked-token.md), which
introduced the fault. With no store fault, 23 of 40 creations answered `outcome_unknown` beside the revocation of 60
expired tokens.

**Cause.** The removal of an expired token explained no revision, since a creation can also remove one. Two such
revocations therefore looked like the creation and the revocation of the new token.

**Failed attempt.** Counting the removal of an expired token as a revocation cured that case. But 4 of 144 creations still
answered `outcome_unknown` beside tokens that were created and revoked at once, since the list does not say which came and went.

**Fix.** Each removal leaves a marker, so the creator no longer infers anything from revisions.

**Cost.** That marker. A creation in a full list removes one expired token instead of all.

**Tests.** `revocation::creation_succeeds_while_expired_tokens_are_revoked`,
`revocation::replacement_of_an_expired_token_does_not_undo_a_revocation`,
`revocation::creation_succeeds_while_another_token_is_created_and_revoked`.
