# A client behind the store route never won a contended row

**Found by** a model tester of guards.

**How it showed.** Of five clients of one guarded row, the one whose server had `--store-only` lost all of its 100 tries.

**Cause.** Only the calls of peers waited for a turn. A submitted attempt had its conflict in its record, never joined the queue, and
was slower than the clients that did.

**Fix.** The sequencer queues every attempt. A held reply is left out of the record, and repeated in the log at its turn, which is four
times as long. These turns start after two wins that follow a loss, so the losers of a job claim are not delayed.

**Cost.** One more publication for each reply through the store on a contended row, and the row waits for that client's turns: the five
clients won 201 times in 40 s, about 40 each, where four of them had won 400 times.

**Test.** `a_client_that_submits_through_the_store_wins_in_turn`.
