# A commit's time lagged by up to 2.5 s, and a read at a past time could change

**Found by** a model that compared the promise on commit times with that of `d45d1a47`.

**How it showed.** A commit that came 1.2 s after the last response of the store got a time 1.3 s before its request. While the store delayed a swap by 6 s, a read at a time
within that delay returned version 1, and later version 2.

**Cause.** The clock counted as fresh for 1.5 s after a response, but stopped extrapolating 1.5 s after that response's *truncated* time, and then fell back to it. And a commit
gets its time before its publication, for which a read did not wait.

**Fix.** A commit waits for another response exactly when the extrapolation has ended or rests on a slow response. A read at a time after the branch's last commit first asks the committer
whether it has an earlier one in flight. It waits up to 1 s for that, and then fails with `unavailable`. It asks for times that are at least 1 s ago.
A [later fix](bug-read-at-time-trusts-silent-committer.md) covers a committer that does not answer.

**Failed attempt.** The read first sent a request without an effect, which also covered a failed committer. A tester showed that it then hung for 22 s on a full store or with read-only credentials,
and that 150 such reads a second made 86 puts a second.

**What no implementation can promise.**

- A lag under 1 s, or under the delay of a response, without a lead. `Date` is truncated to a second, and a process cannot tell a response that took 7 s from a jump of its own clock by 7 s.
  So on a slow store the bound holds for the commit's arrival, after which a request began.
- A bound in true time whatever the host's clock does, unless every commit waits for a request of its own: a suspended host notices no time. The bound then refers to the last response, as in `d45d1a47`.
- A final answer for a time in the last second, or without a write. Only a swap can exclude one that a paused committer has in flight.

**Cost.** One get for some commits that follow 0.5 to 1.5 s without a response. A read at such a time makes one more read of the head and one call, and fails while the store holds up an earlier commit.

**Tests.** `a_commit_time_lags_by_at_most_a_second_and_a_round_trip_after_any_pause`, `the_version_at_a_past_time_does_not_change_when_a_delayed_commit_is_published`,
`a_read_at_a_recent_time_needs_no_swap`.
