# The loss of the committer delays reads

- **Status:** Open. No new fix was tried.
- **Found by:** The benchmark of [failovers](failover.md).
- **How it shows:** At 1,000 commits/s and 1,000 reads/s, reads took up to 2.6 s after the committer alone had failed, and some were
  refused. With 2,000 servers, one of three pauses also delayed writes by 3.8 s.
- **Cause:** The standby becomes the committer, and the only follower that served reads becomes the standby. A new follower takes all
  reads as soon as it has loaded the log, although its block cache is empty. In the 3.8 s, senders replaced a successor whose machine
  was saturated, as they replace [a cold committer](bug-cold-committer-replaced.md).
- **Attempt that failed:** Leaving half of the reads with the standby for 10 s broke the test of a step of reads.
- **Test:** `loss_of_the_committer_does_not_delay_reads`, an expected failure in virtual time, where a server completes 1,000 block gets a
  second. `reads_through_warm_followers_are_fast` is its control. No test has 2,000 servers.
