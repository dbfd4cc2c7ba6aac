# A lost staged intent undid an acknowledged commit

**Found by** a model tester of the commit protocol.

**How it showed.** A server was killed just after it had acknowledged a commit, and the store then lost that intent. The read answered
without the row, the status was `not_committed`, and `verify` passed.

**Cause.** The reply was sent when the swap had staged the intent and its put had succeeded. A lost intent and one that was never put leave
the same store, so the takeover voided it.

**Fix.** `stages_intents` is off by default: a swap names only durable intents, so a missing one is `damaged`. Recovery of staged heads is
unchanged, because stores of `88436a9` have them. A second copy of each intent was rejected without a trial: it doubles the puts, changes the
format, and only moves the fault to the loss of two objects.

**Cost.** One more round trip for each commit; [benchmark-workloads.md](benchmark-workloads.md#the-full-graph) has the figures of 0.2.0. In the simulator a commit to an idle branch costs 7.4
puts and listings instead of under 6.

**Tests.** `an_acknowledged_commit_whose_intent_is_lost_is_damage`. The tests in `staging.rs` turn the option on, half of the simulator's seeds
do, and every other test now runs the default order. Without staging, 2,500 calls a second no longer push the read limit as low as
`the_limit_recovers_although_each_sender_has_few_reads` requires, so it runs its old case with staging and a slower network without.
