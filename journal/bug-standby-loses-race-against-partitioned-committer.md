# A standby could lose its race against a partitioned committer

**Found by** `the_standby_replaces_a_committer_that_only_its_own_clients_reach`, after the checks against moved endpoints had changed the simulator's schedule.

**How it showed.** With 5 of 60 seeds, the slowest write took over 750 ms, and up to 1.5 s. No answer was wrong.

**Cause.** A committer that only its own clients reach [pauses](failover.md) once its requests have fallen to a quarter, until 600 ms after the last heartbeat call. It counted the requests
since that call, up to 50 ms of which precede the partition. Those kept the count above a quarter for up to 300 ms, so too little of the pause was left for the takeover.
The committer's own requests, such as those of a checkpoint, did not pause at all.

**Fix.** It counts from the time at which the next call was due, and its own requests pause too. No timeout or factor has changed.

| Seeds 0 to 59 | Over 750 ms | Slowest write |
|---|--:|--:|
| Its own requests pause | 1 | 1,233 ms |
| It also counts from the due time | 0 | 677 ms |

**Failed attempts.** Pauses of 800 and 1,000 ms, and factors of 2 to 3 instead of 4: 3 to 5 seeds missed the limit with each of five combinations.

**Cost.** None measured.

**Test.** That test, with its original seeds, load and limit.
