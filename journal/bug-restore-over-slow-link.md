# A restore and `verify` failed over a slow link

- **Found by:** A model tester of the operator's tools.
- **How it showed:** At 40 Mbit/s, a restore of 204 MB failed after 135 s, having received 623 MB and stored nothing. `verify` failed after 28 s.
- **Cause:** Only the puts of a backup adapted to the link. Each get had a timeout as if it had the link to itself, and was hedged when it
  was slow. So the gets shared the link with their hedges, and timed out together.
- **Fix:** The gets of a backup, and those of the files that `verify` checks, use the window that the puts had. For all other readers, such
  as scans, the store notices a saturated link: a hedged get that still receives content after 1 s stops the hedges of gets above 64 KiB
  for 8 s, unless they stall. A get that keeps receiving content gets up to ten times its timeout.
- **Cost:** A fast link needs a few rounds of gets to reach its rate. For 8 s after one get has trickled despite its hedges, a lost get above
  64 KiB is repeated after 8.5 s, and not after a few latencies.
- **Tests:** `restore_and_verification_over_a_slow_link_take_the_time_of_their_data`, and `crates/zograph-store/tests/store/slow_link.rs`.
