# `check-store` called a correct store unsafe

**Found by** a model tester of stores.

**How it showed.** About one run in five on the emulator's `s3` profile reported "a get returned the old content of an overwritten object". With 10% of its connections closed, the command exited with 6.

**Cause.** The check hedged a put and retried deletions, and then changed the same key again. The losing copy landed later. Other puts were sent once, and one failure ended the check.

**Fix.** Each put and deletion of such a test is sent once. After a failure the test starts again on new keys. The races run ten at a time, because their losers wait for seconds on SeaweedFS.

**Cost.** The reported latency of puts is that without hedges.

**Tests.** `a_slow_put_is_no_defect_and_takes_no_effect_after_the_check`, `a_correct_store_that_fails_some_requests_has_no_problems`.
