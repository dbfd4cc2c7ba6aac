# Commits were backdated, and `gc` deleted an active branch

**Found by** model testers of the store's clock and of the core.

**How it showed.** After a stall of 1.2 s, a commit on an idle fork got a time 16 s in the past, and `gc` deleted its branch as idle 7 s later. A write that waited for
a lease got the time at which it began to wait, and a commit on `main` during an outage got the time of the outage's start. So a read at a past time changed.

**Cause.** The time was taken during the evaluation, and the get that refreshed it counted as done after 1 s. Only forks made that get. The expiry trusted that time.

**Fix.** The sequencer sets the time. A commit whose process has had no response for 1.5 s waits for one, and is refused with `unavailable` at its deadline.
A slow store can still publish a commit long after that, so the idle timeout starts at the publication. The next swap records its time in the head; until then the head's
modification time stands for it.

**Rejected.** The head's modification time alone: every pin, compaction and collection would postpone the expiry.

The first fix counted only `Date` as a report of the time, so a tester stopped all commits with a gateway that ceased to send it. A probe counts too.

It also measured a response's age from its arrival. A tester delayed one by 7 s, and the next commit got its old `Date`. Now the request must have begun at most 1.5 s before the write arrived,
so on a store that takes longer than that, a write waits for one more round trip.

[A later entry](bug-commit-time-lags.md) has the present rule, and the read at a time within the delay of a commit.

**Cost.** One round trip for a commit that arrives during an outage, one or two gets for each expired branch, and about 15 bytes in a head. A branch whose committer
ended without a further swap can expire up to 2 minutes after its `expires_at`.

**Tests.** `commit_times.rs` of the format tests, and `a_write_that_waits_for_a_lease_gets_the_time_at_which_it_is_sequenced`.
