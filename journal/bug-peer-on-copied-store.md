# Servers of a store and of its copy talked to each other

**Found by** a model tester of copies and restores.

**How it showed.** A server on a copy took the address of a failed server of the original. The original's servers then acknowledged commits that
only the copy had, and returned the copy's rows. Separately, a running server whose endpoint moved to a copy kept committing in the original.

**Cause.** Only the called server looked for the caller's object under `probes/`, and a copy made while the caller ran had it. And the check ran
once for each connection, while a server whose requests all go to peers never read its own store.

**Fix.** Both ends look for the other's object (peer protocol 3). A server on the copy writes its own after the copy was made, so the original
cannot have it. A server that calls peers also reads the committer's head and then its store's, every 10 s; an older head in the store is damage.
Renewing the object every 10 s would do the same for 40 puts and deletes a second with 400 servers, instead of 40 gets.

**Attempts.** One timer for the process checked only the branch that called first, so a server with eight branches kept committing in the original
for over 45 s. Each branch now has its own. That allowed 10 s more for each new branch, so after one mismatch a first use is checked at once.
Checking every first use added gets when hundreds of servers load a branch, and three fault tests failed.

**What remains** is in [a later entry](bug-redirected-committer.md).

**Cost.** One get for each new peer connection. Servers of `88436a9` must be stopped before new ones start.

**Tests.** `peer_on_a_copy_that_has_the_callers_store_proof_gets_no_call`, `a_process_on_a_copy_stops_sending_writes_to_the_committer_of_the_original`.
