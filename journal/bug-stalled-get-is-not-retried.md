# On a slow link, one stalled response failed `verify`

- **Found by:** a model tester of the clients.
- **Symptom:** At 0.5 MB/s, a response of 6 MB stopped at 95%. `verify` exited with 6 after one request for that object.
- **Cause:** Progress extended the timeout of the get, but not the interval in which retries may start.
- **Fix:** If the first attempt has stalled, that interval counts from its last content.
- **Cost:** A get whose responses all stall can take about twice as long to fail.
- **Test:** `get_that_stalls_after_its_timeout_is_retried`.
