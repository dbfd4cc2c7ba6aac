# One lost put of a checkpoint stopped all commits for a minute

- **Found by:** A model tester of the commit protocol.
- **How it showed:** The store never answered the put of a 72 MB file. The log reached its limit, and the branch refused every
  commit until the put timed out.
- **Cause:** A transfer above 4 MiB was never hedged, and its timeout grew by a second for each MB. Spills, merges, uploads and
  large gets had the same timeout.
- **Fix:** The S3 backend reports the progress of each body. A bulk transfer that makes none for 8 s gets one hedge, which is
  replaced whenever it stalls too.
- **Rejected:** Ending the first attempt at the stall. Behind a proxy that buffers the body, a slow upload looks the same, and
  would never finish. Hedging by time alone would double the traffic of every slow link.
- **Cost:** Behind such a proxy, a put that takes over 8 s is sent again meanwhile.
- **Test:** `crates/zograph-store/tests/store/stalls.rs`.
