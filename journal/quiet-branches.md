# What an agent's branch costs

## Problem

An agent forks `main`, queries and commits three times about 10 s apart, merges in both directions, and deletes its branch. Beside 100 commits a second
on eight servers, that cost 255 store requests, 0.18 s of CPU in a development build, and 340 KB. The table has the requests for each agent in one run; rows
marked with an asterisk include the share of `main`'s own commits, about 90 requests.

| Requests | Before | After | Cause |
|---|--:|--:|---|
| Gets of intents\* | 118 | 6 | Each merge loaded `main`, and replayed its log for the base and again for the pin |
| Gets of the fork's head | 54 | 22 | Every swap was probed about four times |
| Gets of the head of `main`\* | 45 | 43 | |
| Listings of submitted requests\* | 34 | 2 | One every 250 ms while a role was held |
| Swaps of the fork's head | 24 | 13 | Each commit claimed and released the role, and most swaps were hedged |
| Puts of intents\* | 36 | 30 | |

Net of `main`, an agent now costs 67 requests and 0.12 s of CPU. The store grows by 250 KB for each; that figure, like the first, includes the commits of `main`.
The p50 / p99 of a merge from `main` fell from 595 / 847 to 406 / 566 ms, and that of a merge into it from 307 / 497 to 271 / 431 ms.

## The role of a rarely written branch

| Option | Verdict |
|---|---|
| Keep the role, and list less often as the branch idles | Not built. A write through the store would wait for the next listing, or for the stall timeout. A doubling interval still costs five listings for a commit every 10 s |
| **Keep the role, list nothing, and say so in the head** | Chosen. A process without a route takes the role with one swap, as it would take a vacant one. A takeover is always safe, so no model changes |

Two processes without a route could take the role from each other for ever, and each takeover discards a checkpoint or run merge in progress. So an epoch is quiet only if it follows
a vacancy and 3 s without a commit, and only until it is busy or has long work.

Probes and early hedges pay on `main`, where many commits share a swap. In virtual time on `s3`, 1,000 commits on quiet forks with no probes and hedges after 1.5 median puts took 107 / 237 ms
at p50 / p99 and 2.6 requests each, sent by the committer's own process. A lone commit with a claim took 151 / 257 ms and 5.5 puts, besides its gets.

## The creation

Safety needs these for a new name: three gets and a listing that tell an unused name from a lost head; the first head, the marker and the catalog's witness; an intent and its swap.
The pin and the catalog entry are records of `main`, which cost no request while it is busy. The longest path is a head read, the fork point's put, the pin's two puts and the creation's two.

I had planned to make the creation the first head, with a vacant role. By arithmetic that saves one put and no time: the head must still follow the pin, and the marker must follow the head and
precede the reply. The first commit would then pay for a claim. And an intent before its head is what marks a name as given up. So the protocol is unchanged.

## Merges

These four changes were measured only together.

| Change | Why this form |
|---|---|
| A process that has `main` in memory plans the merge, and the receiver submits the plan | Forwarding the whole merge would make every timeout an undecided write. A forwarded plan can leave only a pin |
| The base is read from the runs that the fork's creation lists | The fork's first snapshot has the right rows, but the fork's version numbers and lineage. The record has the source's |
| The pin uses the position of the snapshot that is open | It used to replay the log for exact layers that only an adoption needs |
| An adopting merge pins the latest fork point, and plans again at that version | A fork point of the version already opened needs one put in sequence for each version, and a busy `main` publishes about as many as fit |

## Under load

`zograph-bench fork-load` on `s3`, with six servers of a development build, the emulator and the generator on four cores of a busy machine; one run. `main` takes 125 commits a second.

| Phase | p99, ms | p99 of `main`, ms |
|---|--:|--:|
| `main` alone | | 191 |
| 150 forks a second | 474 | 186 |
| 1,500 reads and 125 commits a second on 1,500 forks | 82 and 263 | 207 |
| 100 merges a second | 493 | 187 |

In another run, beside 100 commits a second, 1,500 forks at once finished in 5.9 s, and raised the p99 of `main` from 181 to 222 ms.

## What remains

- Merges between two forks, dry runs, merges with conflicts and those of tokens with row rights are planned where they arrive.
- After an adopting merge, a base that is no longer cached is still replayed.
- A fork that has not queued still probes and hedges its creation early. Leaving that out for its first head alone saved about four requests.
- At five agents a second, few share a fork point, and files take 190 KB for each, the checkpoints of `main` included.
- The deletion could release the role in its own swap.

## Backdated commits

A commit's time comes from the store's last response, which the listings of the inbox had kept recent. Without them, a model tester saw a commit backdated
by 27 s, and `gc` deleted its branch as idle 14 s later. A committer whose process has had no response for 1.5 s now first reads one byte of the head.
