# Python took a proxy's error for a refusal

**Found by:** a model tester of the clients.

**Symptom:** A gateway's 504 with a JSON body like zograph's raised an error that means "no effect" for a committed
write. A proxy's 408 or other 4xx was final too.

**Cause:** Any body with `error.code` counted as the server's, and any status below 500 as a refusal.

**Fix:** A response is the server's only if its code belongs to its status and it has `details`. Any other leaves the
attempt undecided, so a resend or the status call decides it.

**Cost:** A write that a proxy refuses costs a status call, which fences its ID. If the proxy refuses that too, the
error is `OutcomeUnknownError`.

**Tests:** `clients/python/tests/test_retries.py`: `test_commit_outcome`.
