# A standby can lose its race against a partitioned committer (open)

**Found by** `the_standby_replaces_a_committer_that_only_its_own_clients_reach`, after the checks against moved endpoints had changed the simulator's schedule.

**How it shows.** With one of its six seeds, the slowest write takes 1.5 s against a limit of 750 ms. No answer is wrong. With those checks switched off, 1 of 30 seeds had the fault too; `d45d1a47` was not measured on more seeds.

**Cause, in part.** A committer that only its own clients reach keeps swapping. `yield_to_successor` holds their requests until 600 ms after the last heartbeat call. A takeover that needs longer loses to the next swap,
and the other servers then write through the store. Why some takeovers need that long is not established.

**Attempts.** Each row has seeds 0 to 59. The factor is how far the request rate must fall before the committer yields.

| End of the yield | Factor | Seeds over 750 ms | Slowest write | Seed 5 |
|---|---|--:|--:|--:|
| 600 ms (present) | 4 | 5 | 1,500 ms | 1,500 ms |
| 1,000 ms | 4 | 5 | 1,124 ms | 1,124 ms |
| 600 ms | 3 | 3 | 1,361 ms | 1,361 ms |
| 1,000 ms | 3 | 3 | 843 ms | 843 ms |
| 1,000 ms | 2 | 4 | 911 ms | 911 ms |
| 800 ms | 2.5 | 3 | 911 ms | 911 ms |

None meets the limit, and none was run on the other fault scenarios, so none is kept. 1,000 ms with a factor of 3 is the one to try next.

**Test.** That test keeps its seeds, load and limit, and is expected to fail. It checks safety on every seed, and fails for real if a second seed misses or a write takes 2 s.
