# A stream that was cut after long work could not continue

- **Found by:** the developers, who listed it in the journal, and a model tester of progress under load.
- **Symptom:** Each continuation reached the request timeout.
- **Cause:** It computes the delivered rows again, and had to do that before its first byte.
- **Fix:** While it skips rows, it sends an empty batch with the same cursor every 15 s.
- **Cost:** Skipping still takes as long as the delivered rows did, because their digest must be verified. A stream cannot outlast
  a limit on the duration of a connection that is shorter than that.
- **Test:** `a_continuation_answers_while_it_skips_rows_for_longer_than_a_request_may_take` in
  `crates/zograph/tests/database/queries/streams.rs`.
