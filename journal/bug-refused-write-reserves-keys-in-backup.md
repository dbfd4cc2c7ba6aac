# A promoted backup generated keys that its source had used

- **Found by:** a model tester of backups.
- **How it showed:** After a failover, a merge made one row of two, and 100 rows vanished.
- **Cause:** A backup evaluates a write before it starts a committer. A refused one reserved a range in the copy's counter, which the source reserved too. Later backups
  brought the source's rows, and the process used its range after the promotion.
- **Fix:** That evaluation has a generator of its own, which reads the counters and reserves nothing.
- **Failed attempt:** Keys above 2^53 needed no read, but a model tester found valid writes that overflowed with them, and were refused.
- **Cost:** Two gets for such a write.
- **Test:** `a_refused_write_reserves_no_keys_in_a_backup`.
