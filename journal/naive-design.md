# One swap per commit

## Problem

The obvious commit protocol has no committer. A writer puts its intent, reads the head, swaps in
the next version, and after a lost race backs off and tries again. Group commit is much more code,
so the obvious design had to be measured first: 400 writers offer 100 commits/s to one branch, and
a proxy cuts every request at 30 s.

`zograph-bench naive` implements it on the same store client and emulator (`s3` profile) as the
product. It is the best case of that design. Rebasing costs nothing and never conflicts, nothing is
validated or read, and the head has 30 bytes. Each run checks that the acknowledged versions are
exactly 1 to the head's version.

## Options and numbers

Three runs of 120 s each, as ranges. The 32-core machine was shared with compilers, and the build
was not a release build; the latencies come from the emulator's delays, not from CPU time.

| Offered/s | Backoff limit | Committed/s | p50 | p99 | Cut at 30 s | PUTs per commit | Requests per commit |
|--:|---|--:|--:|--:|--:|--:|--:|
| 5 | 2 s | 4.8–5.3 | 154–160 ms | 598–746 ms | 0 | 2.2–2.3 | 3.5–3.6 |
| 100 | 10 s | 45–46 | 27.4–27.8 s | never | 43–44% | 11.2–11.4 | 21 |
| 100 | 2 s | 51–52 | 25.8–26.2 s | never | 35–37% | 13.0–13.4 | 25 |
| 100 | none | 85–91 | 5.6–8.6 s | 21–27 s | 0.1–0.5% | 45–48 | 89–95 |

The backoff is exponential from 100 ms, with full jitter. In the slowest run without backoff the
emulator sent 0.2% of its responses over 10 ms late; in all other runs, under 0.1%.

Even at 5 commits/s, one swap in five loses its race and p99 is above 500 ms.

## A wrong guess

The expected ceiling was 15 commits/s: a read of 20 ms and a swap of 50 ms, one after another. The
measured rate is three to six times that, and it rises as the backoff shrinks, where a collapse was
expected.

The cause is that a request takes effect at some moment inside its delay. Only the time from the
effect of the read to the effect of the swap has to be free of other winners. With hundreds of
attempts in flight, the winner is the one for which that time happened to be shortest, and more
attempts make the shortest time shorter. So contention buys throughput, at a steep price: going
from 51 to 88 commits/s takes 7 times the swaps per second. Without backoff the writers also exceed
the limit of 3,500 writes/s on the head's prefix, and 18% of the swaps get 503.

The emulator is probably kinder here than S3, which may answer 409 to conditional puts that overlap
on one key. These runs injected no 409. The same mechanism makes the winner random, so a writer can
lose for 20 s while later ones land.

## Decision

No backoff setting comes within a factor of 50 of a 350 ms p99 at 100 commits/s. zograph publishes
many commits per swap through one committer per branch.
