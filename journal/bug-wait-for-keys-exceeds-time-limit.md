# The wait for a generated key failed a statement with `limit_exceeded`

**Found by** a model tester of known issues.

**How it showed.** When 200 new processes needed their first key at once, most of their one-row writes got a final 413.

**Cause.** All of them swap one counter, and the wait counted against the statement's time limit.

**Fix.** A statement that times out after such a wait is `throttled`. The reservation continues meanwhile, so a resend finds its keys.

**Alternatives.** Excluding the wait from the limit would hold an evaluation for up to 20 s. It was not built.

**Cost.** A statement that is too slow anyway can be `throttled` once before it is refused.

**Test.** `write_that_times_out_after_waiting_for_its_key_can_be_resent`.
