# Generated keys repeated after the loss of `key-counter`

**Found by** a model tester of known issues.

**How it showed.** A load left the counter some seconds ahead of the clock, and the counter was deleted. A fork then generated the keys of `main`, and
a merge dropped its 1,000 rows.

**Cause.** A lost or restored counter continued from the clock, although ranges are granted ahead of it.

**Fix.** A range must also be granted by a second object, `key-counter-mirror`, whose swap succeeds only from a value at or below the range's start.
Either object alone grants each key once.

**Alternatives.** Starting a missing counter far ahead fails for a new database, whose counter is missing too, and for a restored one. Waiting for the
clock would limit a database to a million keys a second. Neither was built.

**What remains.** If both objects are lost, only the clock protects the keys.

**Cost.** One more get and put for each range, which only the first key of a process waits for.

**Test.** `counter_that_is_lost_while_ahead_of_the_clock_repeats_no_key`.
