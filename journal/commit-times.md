# Commit times

## Problem

A process sampled the store's clock at start-up and advanced it with its monotonic clock. Under libfaketime at four times
the speed, a server's commit after 8 s was 24 s ahead, and 58 s after 19 s. Times of a branch never decrease, so later commits of healthy
servers got that time too, and a read at the present time missed them. A suspended laptop has the opposite error.

## Options

| Option | Result |
|---|---|
| Sample with a probe every few seconds | Requests from idle processes, and the error between samples is still unbounded |
| Use `Last-Modified` of the head after each swap | Needs a get before the first commit of each epoch, which is most commits of a quiet branch |
| Let later committers lower the time | A search by time needs the order |
| **The `Date` header of every response** | No request. The swap that claims the role supplies a sample before the first commit, and the inbox listing one every 250 ms |

A directory has no responses, so a write or a listing also creates an empty file and reads its time.

`Date` has a resolution of one second, so the monotonic clock still supplies the milliseconds. Two rules bound what it can
do to a commit time: it counts for at most 1.5 s beyond the last reported time, and for nothing during ten minutes after a
response has proved it ahead. Job deadlines keep the unbounded estimate, since they must advance during an outage.

A gateway may set `Date` from its own clock. Retention is judged by modification times, so a probe that disagrees with
`Date` by over 2 s sets an offset.

Measured as a commit's time minus the true time of its reply, over ten commits at gaps of 0 to 4 s, with the committer's
clocks at 4, 0.25 and 10 times the speed: -1.1 to -0.1 s on the `s3` profile, and -0.7 to 0.0 s on a directory.

The cost: during a stall of the store, a commit [waits for a response](bug-commit-time-lags.md).
