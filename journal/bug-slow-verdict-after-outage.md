# After an outage of the store, a failed committer was replaced 1.6 s later than otherwise

- **Found by:** A model reviewer of weakened tests.
- **How it showed:** The detector's test had been changed to expect its verdict at 5.4 s instead of 3.8 s.
- **Cause:** A committer's repeats of a failed intent backed off to 2 s, so senders replaced a healthy one after an outage. The
  detector had been given a grace period for that.
- **Fix:** While its puts fail, a committer repeats them every 250 ms, like its swaps. The grace period is gone.
- **Cost:** Up to 4 puts a second for each waiting batch during an outage, within the process's budget of 10 retries a second.
- **Test:** `a_sender_counts_a_stall_only_while_the_store_accepts_its_puts` has its first limits again, and
  `nobody_takes_over_during_a_brownout_of_the_store_or_after_it` passes unchanged.
