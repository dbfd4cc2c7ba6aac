# A gateway's `Date` set commit times

**Found by** a model tester of the commit protocol.

**How it showed.** One second of responses with a `Date` a day ahead dated all later commits in the future. With a `Date` an hour behind, commit
times froze, and `gc` deleted a branch that took a commit every second.

**Cause.** The clock adopted any `Date`, and compared it with `Last-Modified` only when something else probed.

**Fix.** A `Date` counts only while the monotonic clock explains its distance from the last modification time. Otherwise one of the two is wrong,
and a probe decides; a commit waits up to 1 s for it. Idle branches expire by a probe's time.

**Attempts.** Ignoring such a `Date` without waiting would date the first commit after a suspended host hours back. A tolerance of 2 s let a
slowly drifting gateway put commit times 1.19 s behind in the test; with exact bounds, each probe corrects the offset until the two agree. A probe whose get
took 6 s left the offset wrong by that much, so a slow probe is repeated once the store is fast (`an_offset_from_a_slow_probe_is_measured_again`).

**What remains.** Times that `88436a9` has stored in the future stay, and later commits of that branch get the same time until the clock passes it:
a search by time needs their order. No fix exists: a later commit cannot be both close to the store's clock and not before a time that is a day ahead of it, and both are promised.
Nor can the stored time be corrected, since the true one was not recorded, and each commit ID in a cursor or lineage is a digest of it.
`commit_after_one_that_is_dated_in_the_future_has_the_time_of_the_store` is expected to fail.

**Cost.** A put, a get and a delete after each contradiction; none otherwise.

**Test.** `commit_times_follow_modification_times_whatever_the_date_of_a_gateway_does`.
