# MCP reported a proxy's reply as a committed write

**Found by** a model tester of the clients.

**How it showed.** A proxy answered a commit with status 200 and a JSON error of its own. The tool succeeded, and nothing was committed.

**Cause.** The tools took any JSON for a result. The other clients decode typed replies.

**Fix.** The reply of a write, of `get_write` or of a statement must have a `version`. Otherwise a write's outcome is decided by its status call. The first version missed a transaction that only checks rows, as a model tester of the fix found. The other reads still pass on whatever JSON they get.

**Test.** `a_reply_without_a_version_is_no_receipt`.
