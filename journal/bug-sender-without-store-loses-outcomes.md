# Writes through a server without the store committed, and ended in `outcome_unknown`

**Found by** a model tester of the [check against moved endpoints](bug-unchecked-moved-endpoint.md). No release has it.

**How it showed.** One of two servers lost the store. Six of six writes through it committed, and got `outcome_unknown` after 22 s.

**Cause.** A reply needs a head from a second process's store. The server sent each write although neither its own store nor a witness had answered the last check.

**Why it cannot acknowledge them.** It receives the same messages whether or not the committer's endpoint has moved to a copy. `d45d1a47` acknowledged in both cases.

**Fix.** If the store has denied its last get of the head, or a reply has waited 1 s for its check, a server first repeats that check, once for all writes of the branch.
After a denial without a witness it answers `store_denied` at once. During an outage the write waits unsent, and gets `unavailable` at its timeout.

**Faults of the first fix.** The simulator found a refusal that rested on a denial from before its request; only the writes that were waiting now share one. A tester found two more.
A denied committer refused its own clients' writes when its epoch ended, although its successor had finished them, so the check now applies only to a write that has never left.
And only about eight witnesses were asked within the second; now about 40 are.

A denial of all servers for 3.5 s also refused writes, for whose end `d45d1a47` had waited. A denied server now first asks the committer to read the head. If that fails too, the write waits as in an outage.

**What remains.** The writes that leave before the server has noticed the loss end in `outcome_unknown`; a resend through another server gets their result. A get before every forwarded write
would narrow that to the duration of a commit, for one more round trip in each. It was not built.

**Cost.** Such a server commits nothing, although `d45d1a47` forwarded its writes: that is the price of [confirming them](bug-busy-committer-on-copy.md). A denied server that has a witness asks it and the committer once more for a write after a pause.

**Tests.** `a_sender_that_cannot_confirm_a_reply_refuses_writes_before_they_commit`, `senders_that_the_store_denies_forward_writes_while_a_witness_answers`,
`a_denied_committer_refuses_no_write_that_its_successor_finishes`, `a_denied_sender_finds_the_only_witness_among_twenty_nodes`,
`a_write_is_not_refused_for_a_denial_that_ended_before_it_began`, `writes_wait_for_the_end_of_a_denial_of_all_nodes`.
