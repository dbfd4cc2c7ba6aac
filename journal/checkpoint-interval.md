# The checkpoint interval

## Problem

The committer writes a checkpoint after 128 intents or 96 MiB of memtables. A process that loads the
branch fetches and replays everything since: a new reader, and every successor of a failed committer.
Each checkpoint costs two puts and two commits, and a run per changed tree that merges rewrite later.
Both limits had been guessed. A committer at its ceiling held 1.5 to 1.8 GiB, and I expected the
second limit to be the cause.

## Method

Real processes and sockets, release build, on six cores of a busy 32-core machine, with every answer
verified. The settings of one run ran at the same time, or in turn where they needed the CPU. The
commit "Add the settings and the receiver-side evaluation of three experiments" reads both limits
from the environment. These runs predate [read forwarding and the faster start-up](cold-start.md), so a
new process loaded the branch itself.

## The limit on intents

100 commits/s, 4 servers, `--scale 0.0001`, three runs. On `s3`, 128 intents are about 4 s. The first
answer is from `cold-start` (120 starts, or 40 on the last profile), the takeover is the slowest write of
`commits --fault kill` (8 kills, or 6), and the rest is the median of `commits --duration 60`.

| Profile | Intents | First answer p50 ms | p99 ms | Takeover ms | Puts per commit | Bytes written per commit | Peak MiB |
|---|--:|---|---|---|--:|--:|--:|
| `s3` | 32 | 344, 347, 355 | 499, 586, 537 | 1,936, 1,053, 1,161 | 0.70 | 4,367 | 156 |
| | **128** | 337, 366, 352 | 565, 669, 668 | 1,319, 1,298, 2,123 | 0.68 | 3,873 | 146 |
| | 512 | 401, 379, 393 | 767, 830, 853 | 2,145, 1,909, 2,288 | 0.68 | 2,886 | 154 |
| `s3-express` | 32 | 104, 113, 112 | 152, 184, 168 | 724, 649, 671 | 1.89 | 8,278 | 194 |
| | **128** | 108, 116, 114 | 152, 176, 218 | 700, 907, 895 | 1.78 | 5,291 | 152 |
| | 512 | 111, 126, 118 | 493, 598, 571 | 1,151, 968, 1,214 | 1.73 | 4,919 | 152 |
| `one-write-per-second` | 32 | 2,842, 2,835, 2,798 | 3,292, 3,686, 3,563 | 5,481, 3,770, 2,789 | 0.21 | 2,910 | 158 |
| | **128** | 2,857, 2,889, 2,892 | 4,112, 3,604, 3,433 | 3,465, 3,802, 3,724 | 0.21 | 2,193 | 152 |
| | 512 | 2,886, 2,938, 2,892 | 3,599, 3,546, 3,494 | 4,107, 5,465, 4,554 | 0.21 | 1,398 | 154 |

Commit latency did not differ between the settings. The median first answer hardly does, because the
committer sends a log of up to 1 MiB in one message. Beyond that it takes a get per intent, which is the
p99 of 512.

1,000 commits/s with kills, two runs on `s3` and one on the others:

| Intents | `s3` takeover ms | Bytes per commit | Peak MiB | `s3-express` takeover ms | Bytes | `one-write-per-second` takeover ms | Bytes |
|--:|---|--:|--:|--:|--:|--:|--:|
| 32 | 1,660, 1,082 | 2,209 | 167 | 853 | 3,158 | 5,661 | 2,671 |
| 64 | 1,903, 1,690 | 1,962 | 169 | 840 | 2,782 | 4,074 | 1,822 |
| **128** | 1,244, 1,124 | 1,808 | 190 | 875 | 2,553 | 5,705 | 2,011 |
| 256 | 2,142, 1,871 | 1,747 | 221 | 881 | 2,472 | 4,111 | 1,565 |

The slowest of eight takeovers is mostly luck up to 128: with three waiters, the stagger alone varies by
500 ms. On `s3`, 256 and 512 were the slowest in every run. On `one-write-per-second` no setting keeps a
write under 3 s: the takeover and the first commit need a second of the head's quota each.

## The limit on bytes

Two servers on `s3`, 500 commits/s with a burst of 7 s. One run at 16,000/s, and two at 32,000/s, which
is more than the six cores could generate and commit. The other profiles were not run: this limit binds
only where CPU does.

| MiB | 16,000/s offered: committed | CPU µs per commit | Peak MiB | 32,000/s offered: committed | CPU µs | Peak MiB |
|--:|--:|--:|--:|---|---|---|
| 24 | 15,500 | 280 | 658 | 9,400, 18,100 | 301, 217 | 918, 957 |
| 48 | 16,300 | 242 | 637 | | | |
| **96** | 16,200 | 248 | 596 | 13,100, 17,600 | 260, 223 | 923, 1,007 |
| 192 | 16,100 | 235 | 614 | 13,000, 16,400 | 263, 232 | 988, 968 |

**The guess about memory was wrong.** An eightfold change of the limit does not move the peak. The limit
only says when a checkpoint may start. One runs at a time, and its two commits, its encoding and its
uploads take up to a second, in which 16,000 commits fill some 70 MiB. Under overload its commits
also wait behind the others. So at the ceiling the duration of a checkpoint sets the interval, and memory is
bounded by other limits: 640 MiB of memtables before writes are refused, 24,576 queued requests, 128 MiB of
request bodies and the 256 MiB cache. That is an inference from these runs and the code. The machine that
reaches 45,000 commits/s was not available to test a lower bound on the memtables.

## Choice

128 intents and 96 MiB stay, on all three profiles. A quarter of the interval gains about 100 ms at the p99
of a start that loads the branch, which forwarding has since made rare, and little that could be measured
at a takeover. It writes 13% to 56% more bytes, all of which retention keeps. Four times the interval saves
no requests, and on `s3` adds about 0.8 s to a takeover, of the 3 s allowed. The limit on bytes changed
nothing by more than the noise between runs.

I expected request cost to be the price of frequent checkpoints. It is 3%, because intents and swaps are
50 to 75 puts a second at any interval.

`NodeOptions::checkpoint_intent_count` sets the first limit in an embedded database. A committer that gives up
its role leaves at most 16 intents, so the interval does not affect an idle branch.
