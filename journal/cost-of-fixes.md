# What the fixes of 0.3.0 cost

Each table has three runs of a build of 0.3.0, alternating with three of release `d45d1a47`, which ran first. Each table is of one virtual machine with
32 AMD EPYC cores and 128 GiB, and of release builds on the `s3` profile. No run found a wrong answer. [The manual](../docs/performance.md) has the commands. Latencies are in ms.

## Commits at `ff89babd`

| Case | Figure | `d45d1a47` | `ff89babd` |
|---|---|---|---|
| 100/s through 400 processes | p50 | 112, 111, 109 | 136, 136, 139 |
| | p99 | 186, 183, 185 | 219, 225, 228 |
| | Read p50 | 26, 27, 26 | 26, 26, 26 |
| | Read p99 | 87, 85, 88 | 97, 85, 87 |
| | Puts per commit | 0.90, 0.88, 0.88 | 0.89, 0.83, 0.87 |
| | Gets per commit | 2.4, 2.4, 2.3 | 3.6, 3.4, 3.5 |
| | Cores of all servers | 0.94, 0.96, 0.92 | 0.94, 1.00, 0.99 |
| 10,000/s | p50 | 118, 118, 116 | 140, 139, 139 |
| | p99 | 205, 186, 193 | 231, 225, 231 |
| | Cores of all servers | 5.7, 5.8, 5.8 | 6.2, 6.2, 6.0 |

By the medians, the fixes add 26 ms (23%) to the p50 of the first case and 40 ms (22%) to its p99, and about one get to each commit.

## Everything at once at `80cc24ec`

`day --servers 400 --scale 0.25 --duration 60`. No commit or read failed, and no commit was refused.

| Figure | `d45d1a47` | `80cc24ec` |
|---|---|---|
| The host's delay of all CPUs, s | 4, 10, 136 | 5, 6, 140 |
| Faults | 53, 48, 49 | 48, 48, 50 |
| Commit p50 | 113, 114, 114 | 139, 139, 140 |
| Commit p99 | 191, 191, 191 | 228, 230, 244 |
| The worst minute's commit p99 | 195, 196, 195 | 231, 233, 351 |
| The worst minute's read p99 | 324, 338, 339 | 228, 252, 252 |
| Cores of all servers | 9.6, 9.9, 10.2 | 9.1, 9.1, 9.4 |
| The largest server, MiB | 724, 739, 763 | 743, 739, 848 |
| Gets per commit | 14.1, 14.3, 13.8 | 12.7, 11.6, 12.3 |
| Compaction, s | 220, 214, 221 | 207, 204, 210 |

`d45d1a47` had once collapsed under this load on a busier host. Neither build did here, so these runs do not show that the collapse is gone. `--scale 1` was not run.

## Commits at `57b1f3a`

| Case | Figure | `d45d1a47` | `57b1f3a` |
|---|---|---|---|
| 100/s through 400 processes | p50 | 109, 114, 115 | 140, 140, 138 |
| | p99 | 180, 191, 188 | 229, 219, 225 |
| | Read p99 | 85, 90, 84 | 87, 86, 94 |
| 10,000/s | p50 | 122, 123, 118 | 139, 140, 136 |
| | p99 | 198, 208, 197 | 226, 250, 234 |

The difference is the get of the head that [follows a forwarded commit](bug-busy-committer-on-copy.md).

## Other loads at `4fa5322e`

One run had all four cases. The first row is the sum, over the 32 CPUs, of the time for which the host delayed them during that run.

| Case | Figure | `d45d1a47` | `4fa5322e` |
|---|---|---|---|
| All | The host's delay, s | 2,389, 12, 532 | 235, 31, 78 |
| Read of a stated version | p50 | 25, 21, 22 | 23, 22, 24 |
| | p99 | 48, 40, 39 | 41, 39, 43 |
| 40,000 commits/s | Landed per second | 6,802, 39,947, 32,819 | 23,251, 39,494, 30,339 |
| | p50 | 19,403, 149, 238 | 3,491, 168, 1,424 |
| | p99 | inf, 266, 1,625 | 8,642, 276, 4,340 |
| | Refusals | 201,250, 0, 15,105 | 129,321, 0, 49,380 |
| | Commits that failed after 15 s | 60,272, 0, 0 | 0, 0, 0 |
| Neighbours | Undisturbed p99 | 191, 182, 183 | 219, 197, 213 |
| | Ratio beside large commits | 1.01, 1.02, 1.02 | 0.97, 1.15, 1.03 |
| | Beside a scanning write | 0.94, 1.00, 1.06 | 0.98, 1.14, 1.07 |
| | Beside a contended row | 0.99, 0.98, 1.08 | 0.93, 1.18, 1.06 |
| 960 M rows from empty caches, seconds 10 to 30 | Landed per second, of 1,000 | 0, 848, 27 | 991, 1,013, 1,007 |
| | Commits that failed after 15 s | 20,375, 2,949, 19,218 | 0, 0, 0 |
| | p50 | inf, 10,300, inf | 165, 148, 152 |
| | p99 | inf, inf, inf | 4,437, 572, 1,399 |
| | Read p99 | inf, 10,152, inf | 601, 323, 512 |
| | Normal after, s | Not within 30 | 16, 12, 12 |
| | Cores of all servers | 19, 22, 21 | 15, 10, 12 |

- At 40,000/s the results of both builds follow the host's delay, so the runs show no cost or gain beyond the 19 ms of the quiet pair.
- `d45d1a47` did not recover from empty caches even in the quietest run. Its other two runs had far more delay than any of `4fa5322e`, so they are no fair comparison.
- The runs count the commits that were refused, but not how long each waited for its refusal.

## Runs without a comparison

The manual's failovers and its 100 compactions ran at `4fa5322e`, on 3 cores of another machine, whose load average was 42 to 81. The benchmark counted 14 fragments before the
median compaction (at least 6), and 2 after each. There, `load` took up to 6.5, 5.5 and 7.4 s for 2 M rows.
