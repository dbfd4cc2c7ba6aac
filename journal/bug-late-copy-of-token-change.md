# A late copy of a request created a revoked token again

**Found by** a model tester of the clients. A proxy delivered `token create` a second time after the revocation, and the token was listed again. A late
revocation could likewise remove a later token with the same name.

**Cause.** Neither request had an identity.

**Fix.** Both take a `write_id`, which the command line and Python generate. The first copy binds it to one token by creating `access/writes/HASH`. A
later creation stores nothing and answers `write_id_reused`, since the secret is gone. A later revocation applies to the same token.

**Rejected.** Keeping the IDs in `access/tokens`: they never expire, and every server reads that object every 2 s.

**Limits.** A request without a `write_id`, as earlier clients send, has the same bytes as a new request, and refusing it would break those clients
(expected failure: `late_copy_of_a_creation_without_write_id_stores_no_token`).

**Cost.** A get, a put and one small object for each change. A server of `88436a9` refuses the new field.

**Tests.** `revocation::late_copy_of_a_creation_stores_no_token`, `revocation::late_copy_of_a_revocation_keeps_a_later_token_with_that_name`.
