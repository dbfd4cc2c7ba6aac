# Pushing or pulling the log

## Problem

A server that follows a branch learns of new commits when a read asks for them. It has the committer
confirm the head, then fetches the new batches with a second call, applies them, and answers. The second
call and the applying are on the read's path.

## Options

| Design | How |
|---|---|
| **Pull** | As above |
| Combined | The reply with the head also carries the batches after the follower's position |
| Push | A follower with recent reads keeps a long poll open. The committer answers it at each swap, and the follower applies the batches at once |

None removes the confirmation of the head, which must start after the read arrives. The last two are in
the commit "Add two other ways to send the log to followers", which the next commit reverts.

## Measurements

`zograph-bench reads --rate 2000 --servers 8 --server-threads 2 --scale 0.0001 --duration 6` with
`--no-read-forwarding`: point reads of the latest version, all verified. The designs ran in turn, on six cores
of a busy 32-core machine, over loopback. CPU is that of all servers per read, commits included.

| Profile, commits/s | Design | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|
| `s3`, 100 | **Pull** | 29 | 56 | 527 |
| | Combined | 30 | 57 | 598 |
| | Push | 29 | 57 | 590 |
| `s3`, 2,000 | **Pull** | 40, 39, 35 | 84, 87, 72 | 1,158, 1,056, 1,097 |
| | Combined | 41, 42, 42 | 88, 101, 89 | 1,127, 1,095, 1,430 |
| | Push | 39, 37, 47 | 82, 78, 100 | 1,126, 1,084, 1,374 |
| `s3-express`, 2,000 | **Pull** | 7.4, 7.0, 16 | 15, 15, 39 | 1,310, 1,315, 1,706 |
| | Combined | 7.5, 8.0, 33 | 15, 16, 101 | 1,401, 1,515, 1,704 |
| | Push | 7.7, 7.9, 44 | 17, 18, 207 | 1,294, 1,448, 1,696 |
| `one-write-per-second`, 2,000 | **Pull** | 61 | 242 | 1,066 |
| | Combined | 60 | 197 | 1,019 |
| | Push | 63 | 178 | 1,017 |

The machine was slower during the third runs: CPU time rose by a quarter, and on `s3-express` the generator
ran up to 54 ms late. Two other attempts gave no usable figures, because the generator ran over 100 ms late:
the three designs at the same time, and 20,000 reads a second.

## Choice

Pull stays. I expected push to win at 2,000 commits/s by taking the applying off the read's path. It did not,
probably because the read that first sees a new head arrives within milliseconds of the swap, and then waits
for the same work. Only `one-write-per-second` hints at a gain, in one run whose generator was 20 to 30 ms
late. There one swap publishes 2,000 commits.

The combined reply saves one call between servers on the reads that see a new head. That is nothing on
loopback, and would be about a millisecond of 25 in a data centre, which was not measured. But a follower's
head reads overlap, up to five at a time, so several replies can carry the same batches. Push adds a task
per follower, and sends the log to servers that may not read again.
