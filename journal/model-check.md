# Model check

## Problem

The simulation samples schedules of the real code. A flaw in the design that needs ten particular
steps can stay unsampled, so the two protocols whose failure loses data are also explored
exhaustively at a small size.

## Options

| Option | Outcome |
|---|---|
| `stateright`'s actor framework, with processes, timers and a lossy network | Not built. Message queues and timers multiply the states and add nothing: safety must hold for any timing |
| One model of commits and collection together | Not built. The commit model alone has 750,000 states with three requests |
| Two plain `Model`s with no crash, pause or timeout actions | Chosen. A crashed process is one that takes no further step, and any enabled step may come at any time |
| TLA+ | Not tried. It would need a second toolchain in CI |

The collection model treats each change of a head as atomic, which is what the commit model shows.

## Reductions

- Attempts are a set that only grows. Loss, duplication and any delay then need no actions.
- A swap that expects an older head can never apply, because no two heads are equal. Such swaps
  are dropped from the state. The simulation checks that premise at every swap.
- Intents that can no longer extend the head are forgotten.
- A takeover may publish any chain of durable intents, including none. That covers a probe that
  misses an intent, and the undoing of an intent past its deadline.
- The collector always expires everything but the latest state, as if its clock were arbitrarily
  far ahead.

## Results

No property is violated. Each model also has properties that must sometimes hold, such as "a
takeover undoes a commit", so that a model that does nothing cannot pass.

| Model | Distinct states |
|---|--:|
| Commit: one write sent twice and its status call, 2 epochs | 749,815 |
| Commit: a write that is refused until another commits, 3 epochs | 133,022 |
| Collection: a fork and a merge, 1 collector | 83,608 |
| Collection: a fork, 2 collectors | 38,994 |

The tests also omit each safeguard from the model, and require the expected violation.

| Omitted | Violation | Steps of the shortest trace |
|---|---|--:|
| Replies wait for publication | A replay names an unpublished commit | 7 |
| Only a head tells what is published | A success is not published | 10 |
| A takeover's chain has no gap | The log is no serial execution | 10 |
| An attempt is decided once | A refused request commits | 7 |
| An attempt names its epoch | A refused request commits | 8 |
| Throttling settles nothing after an unknown outcome | A refused request commits | 11 |
| The write-ID index | A write ID commits twice | 7 |
| The status fence | A write commits after "not committed" | 8 |
| No file is published below the fence | A retained state lacks its file | 8 |
| The fence stops at an open job | The same | 9 |
| An aborted job cannot publish | The same | 9 |
| No state is pinned below the bounds | The same | 8 |
| A pin is published before its holder's swap starts | A fork lacks its source's file | 8 |
| Roots are read after the fence is raised | A retained state lacks its file | 8 |
| A pin is released only after its write ID is decided | A fork lacks its source's file | 11 |
| A pin outlives the deletion of its holder | The same | 12 |

## Not modelled

Progress, reads, the ledger's generations, checkpoints and segments, the collection of intents, and
forks of forks. The simulation covers them, and a [later model](staged-commits.md#checks) has reads and the collection of intents.
