# A lost list of tokens opened the server

**Found by** a model tester of the operator's tools. After `access/tokens` was deleted, a restarted loopback server let
anyone create an admin token, and `verify` and `backup` succeeded. `verify` also passed a list with a wrong checksum.

**Cause.** A missing object meant that there had never been a token, and `verify` did not read it.

**Fix.** The marker `has-tokens` is written after the first list and before its creation is acknowledged. It is outside
`access/`, so the loss of that prefix leaves it. A server that finds a list without a marker writes it, which protects
existing databases. In a backup, the hash of the tokens in `backup/state` is the same evidence. Servers, token changes,
`verify` and `backup` share one read that reports the loss as `damaged`.

**Cost.** One new object, which earlier releases ignore. Each read of the tokens is two concurrent gets instead of one.

**The loss of both objects** left the bytes of a store that never had a token. Only `main` cannot be lost unnoticed.

| Option | Result |
|---|---|
| A third object | Moves the limit, but does not remove it |
| A flag in the head of `main` | Chosen once heads had tagged fields. One get to read |
| A settings row of `main`, read with every poll | Every server without tokens would replay all commits of `main`, and answer 503 if that took over 5 s |
| The same row, read only after a gap in the polling | The first fix. A polling server stayed open if the first token was created and both objects were lost between two polls |

The flag is set after the list and before the marker, whose body says that it is set. So a server with tokens never reads `main` for it.
A server that finds the empty marker of 0.2.0 sets the flag, except in a backup, which that write would detach.

**Cost.** A loopback server without tokens also reads the head of `main` with each poll, every 2 s while it has requests.

**Tests.** `revocation::lost_tokens_are_damage_also_if_an_earlier_release_created_them`,
`revocation::verification_reports_damaged_and_lost_tokens`, `revocation::backup_that_has_lost_its_tokens_is_not_open`.

`test_loss_of_tokens_and_their_marker_does_not_open_server` checks the loss of both objects on real processes.
