# A large write on a slow link never committed

**Found by** a model tester of servers.

**How it showed.** On a peer link of 2 MB/s, a commit of 14 MB moved the committer role. With six nodes it caused 12 takeovers, and ended in `outcome_unknown` after 22 s.

**Cause.** The committer knew nothing of a write in transit, so its head did not advance, and it gave the role up after 3 s. The sender took that for a stall, and began the transfer
again for each successor. It also dropped a call after 4 s, whatever its size.

**Fix.** For as long as the transfer would take at 1 MB/s, the sender announces it every 250 ms on the connection for small calls. The committer treats that like a pending request:
it keeps the role and advances the head. The first resend waits that much longer.

**What remains.** Below 1 MB/s the role still moves. The transport reports no progress, so announcing for longer would also keep a committer whose connection for large calls is lost.

**Cost.** Up to four calls and swaps a second while a write of over 250 KB is unanswered. If only the connection for large calls is lost, the takeover waits 1 s for each MB.

**Test.** `a_large_write_on_a_slow_link_commits_and_does_not_move_the_role`.
