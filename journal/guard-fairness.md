# Turns for guarded writes of one row

This page records the first design. [Rounds](bug-guarded-row-starvation.md) have replaced its count of retries and its displaced losers.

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
| The same, and in a taken turn hold the last winner until the displaced loser has arrived | 0 of 200 | 2 |

Seeds 77 and 184 were the two. Their traces show that a taken turn sustained itself: the held winner was released when the displaced
loser's conflict arrived, late enough to read the next version, and took the next turn too. The count had a worse fault. A client that left
was counted forever, so every turn looked taken, and the queue became a stack.

| Version | Seeds over three times the mean | With 8 clients that leave after a win: seeds with a starved client |
|---|--:|--:|
| As above | 1 of 100 | 100 of 100 |
| A released client is forgotten after three wins | 1 of 100 | 0 of 100; 6 over three times the mean |
| **After two, and winners are held until a turn is not taken** | 2 of 250 (150 and 215) | 0 of 100; none over |
| The same, with displaced losers inserted at index 4, 8 or 16 | 2, 0 and 2 of 300, which is noise | |
| The same, but after a displacement each turn waits for the last winner's try | 2 of 399, and 3% fewer wins | 0 of 29 |
| That, and a winner out of turn joins the end of the queue | 1 of 195, but 27 starve a client | 0 of 19 |

Two faults remain, both because the clients have no identity.

- In seeds 150 and 215 a slow winner's conflict arrives just after a fast loser's win, passes for a displaced loser's, and gets the front. It had read an
  older version than that loser, so the guards' expected values would tell them apart. That is not built: the versions of `unchanged_since` differ between equal reads.
- Clients that pause for 100 or 500 ms after each win return with a current read, and take the turns of others. Some client had no win in 30 of 30 seeds, and the last two versions did no better.

## A compare-and-set as a query

`MATCH (n:T {id: $id}) WHERE n.value = $old SET n.value = $new` succeeds with no rows when it loses, so it had no turns: 2 of 32 clients had no win in 12 s. Now a
plan that looks up one key, and sets a column that it compares with `=`, records a guard. The guard holds if the statement changes a table.

A job claim has the same text, but its losers move on to another row, and would wait for turns that nobody uses. Literals and parameters do not tell the two apart. The history
of the row does: turns start after two wins that follow a loss. A claim and its completion make at most one. The price is three unordered rounds at the start of a contention.

The cost is latency: a conflict is answered after up to 96 turns, and a contended success one client round
trip later. The rate of wins is still one per commit latency, and the committer evaluates two tries per win instead of 64.
