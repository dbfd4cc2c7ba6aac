# A revoked token finished its open requests

**Found by** a model tester of access control. 12 s after its revocation, a token committed a body that it sent late,
and its long poll returned new rows.

**Cause.** The token was checked only when the headers arrived.

**Fix.** The check is repeated after the body, before the response of a request that changed nothing, and for each chunk
of a stream. That covers expiry, and requests without a token after the first token is created. The outcome of a
submitted change is still returned, and jobs continue.

**Cost.** Up to two more lookups in the server's copy for each request. A stream ends when its token expires or the
tokens cannot be read; its cursor continues it.

**Tests.** `revocation::revoked_token_completes_no_long_poll_late_body_or_stream`,
`revocation::first_token_ends_the_rights_of_a_request_whose_body_is_late`.
