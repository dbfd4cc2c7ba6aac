# Repeated intents fill a slow link to the store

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
- **Fix:** A put reports no progress that tells a slow link from a lost request, but its copy does: two late puts of one batch are not both lost. If over 256 KiB
  are not durable then, the committer aborts all puts but one for each batch. Only the first batch gets another copy, every 2 s. A batch of that size never has more than two puts.
- **Results:** In `zograph-sim --scenario slow-link`, whose link needs about 4 s, the slowest large commit takes 4.3 to 4.7 s with eight seeds, and never finished before.
- **Attempt that failed:** Aborting alone, with copies of all batches after each pause, took 10.3 s. The copies had half of the link, and encoding them had the only core for 2 s.
- **Test:** `concurrent_large_commits_succeed_over_a_slow_link`.
