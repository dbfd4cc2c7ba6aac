# A lost list of tokens opened the server

**Found by** a model tester of the operator's tools. After `access/tokens` was deleted, a restarted loopback server let
anyone create an admin token, and `verify` and `backup` succeeded. `verify` also passed a list with a wrong checksum.

**Cause.** A missing object meant that there had never been a token, and `verify` did not read it.

**Fix.** The marker `has-tokens` is written after the first list and before its creation is acknowledged. It is outside
`access/`, so the loss of that prefix leaves it. A server that finds a list without a marker writes it, which protects
existing databases. In a backup, the hash of the tokens in `backup/state` is the same evidence. Servers, token changes,
`verify` and `backup` share one read that reports the loss as `damaged`.

**Cost.** One new object, which earlier releases ignore. Each read of the tokens is two concurrent gets instead of one.

**Limits.** After a loss of both objects, the store has the same bytes as one that never had a token. A third object would
move that limit, not remove it. Only the head of `main` cannot be lost unnoticed, and its layout has no room for a flag;
a record in its log would make every server without tokens load `main` before its first answer. Neither was built.

**Tests.** `revocation::lost_tokens_are_damage_also_if_an_earlier_release_created_them`,
`revocation::verification_reports_damaged_and_lost_tokens`, `revocation::backup_that_has_lost_its_tokens_is_not_open`.

**Expected to fail.** `test_loss_of_tokens_and_their_marker_does_not_open_server` shows what remains.
