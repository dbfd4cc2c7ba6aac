# A loopback server stayed open after the first token

**Found by** a model tester of access control. One request without a token timed out on an idle server, and 1.2 s later
another created an admin token. A server whose gets of `access/tokens` failed stayed open too, which was a known issue.

**Cause.** After its copy expired, the server waited 1 s in all for a new one and then used the old answer. A cancelled
request used up that second without a read.

**Fix.** A request without a token has rights only while a complete read that started in the last 5 s has shown that the
database never had a token. Otherwise it waits for one, and gets the store's error. A read that took longer than 5 s is
repeated, for tokens too.

**Cost.** From 5 s into a store outage, a loopback server without tokens answers 503 to `/metrics` and to cached reads,
as one with tokens always did. `/readyz` and `--allow-unauthenticated` are unaffected.

**Tests.** `revocation::cancelled_read_of_the_tokens_grants_no_right`,
`revocation::failed_read_of_the_tokens_grants_no_right`.
