# A promoted backup applied a late copy of a token change again

**Found by** a model tester of backups.

**How it showed.** On the copy, a late revocation removed a newer token of that name, and a late creation listed a revoked admin token again.

**Cause.** A backup did not copy `access/writes/`.

**Fix.** Every backup copies those objects, after it has read the tokens. Each precedes its change, so the copy has the record of every change that it
has. `access/removals/` serves only a request in flight, and is not copied.

**Cost.** Two listings of the source, and two of the destination if it has such objects.

**Test.** `a_backup_has_every_record_of_token_changes`.
