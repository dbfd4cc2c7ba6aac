# One lost reply of a key counter failed writes for 10 s

- **Found by:** a model tester of store faults.
- **How it showed:** After 0.4 s of lost replies, 26 of 60 writes with generated keys failed with `throttled`.
- **Cause:** A reservation waited for one swap until the request's timeout of 10 s, and all evaluations share that reservation.
- **Fix:** A swap counts as failed after 0.5 s, four median puts, or the time that the reservation has taken, whichever is longest. Its retry skips the range.
- **Cost:** While every swap takes over 0.5 s, the first reservation of a process needs several attempts.
- **Test:** `a_lost_reply_of_either_counter_delays_keys_by_under_a_second`.
