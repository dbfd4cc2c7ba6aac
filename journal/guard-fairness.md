# Turns for guarded writes of one row

## Problem

64 clients read one row and write it back under `unchanged_since`. One wins per commit latency. All losers heard of their conflict with
the same swap, read again, and raced; the fastest won every time. In 15 s, 44 of them never won, and the committer's own clients won 92%.

## Options

| Option | Verdict |
|---|---|
| Choose a random winner among the contenders of a short window | Not built. 15 s have about 100 wins, so a fifth of 64 clients would still have none |
| Prefer the client that has lost most often | Not built. The clients share a token, and each try has a new write ID, so they have no identity |
| Release one conflict per win, in order | Built. The order of the replies is the queue, and needs no identity |

The winner would still be first, so its reply waits until the released loser's write is sequenced. It then usually reads the old version,
loses, and joins the end of the queue. A turn that nobody uses ends after five put latencies and releases four times as many losers, so
clients that never retry are not kept waiting: 499 of them all had their answer within 2 s.

## What failed

The test runs 64 clients for 15 s on virtual time, each with another delay.

| Version | Clients without a win |
|---|--:|
| One conflict per win | 2 |
| A longer deadline while the win is being published. The guess was that turns timed out | 2, the same run |
| The winner's read is sometimes slow enough to see the next version, and takes the next turn. The next loser keeps the front of the queue | 1 |
| Every loser of such a turn keeps the front, since the winner's conflict may arrive first | 0 |

These are runs of one seed. Other seeds still starved a client: one flag said whether a winner was retrying, any conflict cleared
it, and a loser whose turn that winner then took went to the back.

| Version | Seeds with a client without a win | Seeds in which one had over three times the mean |
|---|--:|--:|
| The flag | 7 of 80 | 0 |
| Losers of a turn that timed out keep the front too. The guess was wrong again | The same 7 | 0 |
| Count the released clients whose try has not arrived, and mark each displaced attempt when it is sequenced | 0 of 200 | 10 |
| **The same, and in a taken turn hold the last winner until the displaced loser has arrived** | 0 of 200 | 2 |

Seeds 77 and 184 are the two: the clients have no identity, so a winner's late conflict can still pass for a displaced loser's.

The cost is latency: a conflict is answered after up to 96 turns, and a contended success one client round
trip later. The rate of wins is still one per commit latency, and the committer evaluates two tries per win instead of 64.
