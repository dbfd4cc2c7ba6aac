# Baseline

The baseline is commit `7926efffe070bf4e3f2d53b150357b5e7a06c283`: the first version in which
separate server processes ran the main job. Later versions are measured against it.

## Method

A release build on a virtual machine with 8 AMD EPYC cores and 32 GiB, which ran the emulator (`s3`
profile), all 400 servers and the generator. One run each. After the 5 minutes every server was
killed, new ones were started, and the log and the changed rows were verified.

```sh
zograph-bench commits --servers 400 --duration 300 --restart [--store-only]
zograph-bench naive --duration 120
```

| 100 commits/s offered | Forwarding | Store only | One swap per commit |
|---|--:|--:|--:|
| Commits | 30,090 | 29,774 | 12,014 |
| p50, ms | 125 | 239 | 25,715 |
| p99, ms | 219 | 386 | over 30,000 |
| Slowest, ms | 326 | 541 | over 30,000 |
| Refused, failed or cut at 30 s | 0 | 0 | 34.6% |
| Puts per commit | 0.71 | 1.84 | 12.97 |
| Gets per commit | 0.50 | 5.97 | 11.44 |
| Listings per commit | 0.04 | 0.52 | 0 |
| Peak memory of the committer and of the median server, MiB | 480, 23 | 413, 24 | |
| Writes lost or duplicated after the restart | 0 | 0 | |

With 4 servers the same machine took 10,000 commits/s at 147 ms p50 and 257 ms p99 (20 s).
`overload.md` describes how this version collapsed after a stall at a higher rate.
