# A committer that missed its cache was replaced again and again

- **Found by:** A model tester of progress.
- **How it showed:** A step to 1,000 commits/s on 24 servers with two cores and a small cache caused 6 to 9 takeovers in a minute, and
  writes timed out. After the loss of the committer and both standbys, clients that resent every 0.3 s caused 11.
- **Cause:** The limit on evaluations that wait for the store only grew, and their gets filled the threads that answer heartbeats.
  The queue never fell below 4,096 writes, which took longer than their timeout. Each successor then accepted the whole
  backlog with its copies, up to 14,000 writes, and failed in the same way.
- **Fix:** That limit follows the delay of the commit threads. A write that has waited 3 s in a long queue is refused, and the queue
  is then as short as 128 until the overload ends. A successor whose own writes have waited 3 s starts with that queue.
  The standbys get no writes to warm their caches while the committer waits for its own gets.
- **Attempt that failed:** Shortening the queue only after a wait in it. Each successor was replaced before that.
- **Cost:** After a failover that takes over 3 s, writes are `throttled` that would have committed a second later.
- **Test:** `crates/zograph-commit/tests/commit/cold_cache.rs`.
- **Open:** With 48 servers on two cores, resends still collapse the branch after a failover. Request threads took 78% of the cores,
  mostly for refusals, and the commit threads 12%. With all other threads set to `nice` 10 from outside, one run recovered within
  8 s. That is not built: it has [delayed reads](read-admission.md) before. The slowest write after the loss of both standbys
  then fell only from 4.3 to 3.7 s, in one run each.
- **Expected to fail:** `test_high_rate_on_cold_caches_causes_no_takeover`, which depends on timing.
