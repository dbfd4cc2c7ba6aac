# A backup over a slow link did not finish

- **Found by:** A model tester of backups and maintenance.
- **How it showed:** At 40 Mbit/s it sent three times its data, and had not ended after three times the time that the
  data needs.
- **Cause:** It started as many puts as fit its buffer, and hedged the slow ones. They shared the link, and timed out
  together.
- **Fix:** The bytes in flight follow what the link sends in 3 s, starting from 4 MiB. The first attempt of a put of
  over 64 KiB is not hedged.
- **Cost:** A fast link needs a few rounds of puts to reach its rate.
- **Test:** `backup_over_a_slow_link_takes_the_time_of_its_data`.
