# A write that was no replay answered `rows_expired`

**Found by** the simulator, with six of 18,000 seeds.

**How it showed.** With a short retention, a write query returned `"replayed": false` and `"rows_expired": true` in place of its rows.

**Cause.** The first attempt committed, but its reply was lost. A collection expired that version before the next attempt of the same request, which found the write ID and got the result of a replay.

**Fix.** An attempt with the nonce of the request that committed gets the stored result whole.

**What remains.** If a compaction has also erased the rows between two attempts of one request, they are gone, and the answer is still `rows_expired`.

**Test.** `later_attempt_of_the_request_that_committed_has_its_rows`.
