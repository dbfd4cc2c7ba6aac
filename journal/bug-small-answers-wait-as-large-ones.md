# Reads with high limits and small answers were throttled on idle servers

**Found by** a model tester of load and faults.

**How it showed.** Six idle servers answered about 180 reads a second that had five `edges` lookups of one row each, and refused the rest.

**Cause.** A read whose limits allowed over 4,000 rows held the only permit of a thread from its arrival, also while it waited for the store.

**Fix.** A replica runs 32 such reads for each thread. One takes the permit only when its answer exceeds 256 KiB.

**Rejected.** Taking the permit once the snapshot is resolved would still hold it during cold reads. Taking it for each poll would suspend reads that hold
the lock of the branch's state.

**Failed attempt.** At first the pause of a contended replica after a large answer followed only the time for which it had held the permit. In `large-answers`, large answers
then took the whole core, and most lookups were refused. The pause follows the duration of the whole read again. With that and a
[longer queue for small reads](bug-probes-of-dead-members-collapse-reads.md), the scenario meets its limits on eight seeds.

**Cost.** A large read [builds the first 256 KiB of its answer twice](bug-waiting-large-reads-hold-rows.md).

**Tests.** `reads_with_high_limits_and_small_answers_are_not_throttled`, `a_replica_builds_one_large_answer_for_each_thread_and_throttles_the_excess`.
