# Token creations failed while expired tokens were revoked

**Found by** a model that reviewed [the fix of retried creations](bug-lost-reply-restores-revoked-token.md), which
introduced the fault. With no store fault, 23 of 40 creations answered `outcome_unknown` beside the revocation of 60
expired tokens.

**Cause.** The removal of an expired token explained no revision, since a creation can also remove one. Two such
revocations therefore looked like the creation and the revocation of the new token.

**Fix.** A creation removes an expired token only for its name, or from a full list. Any other removal counts as a
revocation.

**Cost.** None. A creation whose swap is rejected still answers `outcome_unknown` if another token is both created and
revoked meanwhile, or if two tokens within 60 s of their expiry are revoked and created again.

**Tests.** `revocation::creation_succeeds_while_expired_tokens_are_revoked`,
`revocation::replacement_of_an_expired_token_does_not_undo_a_revocation`.
