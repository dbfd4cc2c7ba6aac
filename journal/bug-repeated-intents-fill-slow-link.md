# Repeated intents fill a slow link to the store

- **Status:** Open. No fix was tried.
- **Found by:** A reading of the code, which a test in virtual time then confirmed.
- **How it shows:** On a link of 1 MB/s, with commits of about 450 KB after compression that start 0.1 s apart:

  | Commits | Outcome |
  |--:|---|
  | 1 | Committed after 2.4 s |
  | 2 | Committed after 11 s |
  | 4 | Three ended as `outcome_unknown` after 22 s. The next small commit took 17 s |
  | 8 | All ended as `outcome_unknown`, after about 250 puts of intents. The next small commit timed out too |

  Twenty commits of 50 KB took 21 s together.
- **Cause:** `IntentPipeline` assumes 100 MB/s. It puts a batch that is not durable again after at most 2 s, and a later intent repeats up
  to 1 MiB of earlier batches. The earlier puts continue, even once their batches are durable, so each copy slows all others.
- **Why it is open:** A put reports no progress that tells a slow link from a lost request. Repeating later would delay the recovery from
  lost puts and from outages, on which the failure detector's timeouts depend.
- **Test:** `concurrent_large_commits_succeed_over_a_slow_link`, an expected failure. `consecutive_large_commits_succeed_over_a_slow_link`
  is its control.
