# Responses were converted and encoded without a reservation

- **Found by:** the test that sends every endpoint's largest requests at once.
- **Symptom:** 40 queries of 22 MB of control characters took a server with `--memory-mib 512` to 615 MiB.
- **Cause:** A response was reserved once its text existed, and JSON takes six bytes for such a character. A follower also parsed
  the parameters of a forwarded read unreserved.
- **Fix:** The text reserves its capacity before it grows, a query reserves its JSON values, and a follower its parsed request.
- **Cost:** Large responses are `throttled` a little earlier.
- **Test:** `tests/known_issues/test_largest_requests.py`.
