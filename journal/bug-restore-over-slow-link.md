# A restore over a slow link times out (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At 40 Mbit/s, a restore of 204 MB failed after 135 s with nothing stored. `verify` failed too.
- **Cause:** Only puts have a window. The gets share the link, are hedged, and time out together.
- **Attempts that failed:** A window for gets made the test pass, but changes the hedging of all gets and is not merged yet.
- **Test:** `restore_and_verification_over_a_slow_link_take_the_time_of_their_data`, which is expected to fail.
