# Where a request's time goes, and its timeout

**Problem.** A slow query left no trace at the default log level, and the debug line had only its total duration.

## Attributing time

| Option | Result |
|---|---|
| Time each store request, and add it to a task-local total | Rejected on reading the code: block reads and head refreshes run in spawned tasks and are shared among requests, so most waits would be missed. Concurrent requests would also sum to more than the duration |
| Let spawned tasks inherit the total | Rejected: a committer that a request starts would be charged to that request, and a shared read only to its first caller |
| Wrap the request's future and its waker | Chosen. A poll is evaluation, wake-up to poll is queueing, and any other wait is the store's unless its site names a phase. The parts sum to the duration by construction, also after a timeout |

The weakness is the default: an unnamed wait counts as `store_ms`. That includes waits for jobs and semaphores, and tokio's
`yield_now`, which defers its wake-up. The query scheduler therefore names its yields; merges and diffs do not.

The committer's three times travel in the peer reply and not in `Reply`, which records store. A write that takes the store's
route has none. A follower measures a forwarded read in the same way, and its phases replace that much of the sender's wait. Otherwise every
forwarded long poll would count as slow.

## The timeout

It is a header, so that it applies to every endpoint and is in no payload digest. A read that reaches it gets `limit_exceeded`, like a query
past its own time limit: as `unavailable`, clients would resend it for a minute. For the same reason clients neither resend a
timed-out write nor ask its status, which would fence an ID that was about to commit. The server calls a write undecided from its
authorization on. Refusing one that still waits for credit would be more precise, but needs the router's state in the HTTP layer.
