# Staged commits

## Problem

A commit was two puts in sequence, and [commit-latency.md](commit-latency.md) had reached the limit of that
order: 109 ms p50 and 187 ms p99 in virtual time. The rule stays that only a swap advances the head, and that
nothing is published before its intent is durable. [commit-tail.md](commit-tail.md) and [fork-latency.md](fork-latency.md)
continue this entry, and have the present delays.

## Method

Virtual time is `cargo run --release -p zograph-commit --example latency_model`: the real protocol, 400 nodes,
100 commits/s, 20,000 commits, one seed, no cost for CPU, network or object size. Latencies are p50 / p99 in ms,
and requests are per commit. These tables are from the commit "Add two designs that leave the commit rule to the
latency model", in which the probe delay still adapted; the row "as shipped" is later.

## Designs

| Design | `s3` | puts | `s3-measured` | puts | `s3-express` | `one-write-per-second` |
|---|---|--:|---|--:|---|---|
| Intent, then swap (`stages_intents: false`) | 109 / 187 | 0.88 | 131 / 195 | 0.85 | 21 / 34 | 889 / 1,628 |
| Intent and swap overlap | 70 / 131 | 0.89 | 78 / 132 | 0.78 | 13 / 24 | 870 / 1,568 |
| **The same, as shipped** | **71 / 132** | **0.89** | **77 / 128** | **0.84** | | |
| Rows inside the head | 55 / 124 | 0.89 | 74 / 132 | 0.78 | 11 / 22 | 870 / 1,568 |
| Reply after the intent | 55 / 109 | 0.74 | 58 / 93 | 0.75 | 11 / 21 | 169 / 309 |

The last two break the rule and exist only in that commit. "Rows inside the head" replies once a swap names the
records, and charges nothing for the larger head, so it is a lower bound. The rule costs 22 to 39 ms at p99
against the fastest design, and five times the latency on a store that takes one swap a second.

## How the rest of the code sees it

**Acknowledged heads.** The committer appends its durable staged intents to a copy of the stored head. Views,
jobs, listings and the change feed take that copy like any head, so none of them knows about staging. The
collector, the checkpointer and backups wait for a stored head that confirms it. I rejected two alternatives on paper:

- A snapshot that is ahead of its head makes every user of the intent index wait for a swap.
- One intent per batch makes the acknowledged head a prefix of the confirmed one, but gives up repeated batches,
  which are worth 44 ms at p99 on `s3`. With repeats, a later head may confirm other intents than the acknowledged
  head named. So that head keeps its `next_intent_number`, and a view replaces it when a file is missing.

**Direct readers pay.** A reader without a route to the committer waits for the next head: 132 / 251 ms instead of
47 / 128 on `s3`, for a node that is cut off from its peers. If it fetched the staged intents instead, a later read
through the committer could be older; the model finds that in 10 steps. So a committer without an address never
stages, nor does one whose swaps are throttled, and the store route gains nothing from staging. Listing the inbox every
0.25 instead of 0.4 put latencies cut its p99 from 359 to 342 ms, for 0.3 more listings per commit.

**Void markers are permanent.** Deleting one safely would need a head read after every intent put.

## Hedges and probes

| Staged, with | `s3` | puts | gets | `s3-measured` | puts | gets |
|---|---|--:|--:|---|--:|--:|
| Hedge after 0.5 put latencies, probes from 0.4, both fixed | 71 / 132 | 0.89 | 0.61 | 77 / 126 | 0.83 | 0.53 |
| Both adaptive | 70 / 131 | 0.89 | 0.59 | 78 / 132 | 0.78 | 0.00 |
| Hedge after at least 0.3 | 67 / 122 | 1.07 | 0.59 | 77 / 132 | 0.82 | 0.00 |
| Hedge after at least 1 | 74 / 147 | 0.72 | 0.63 | 81 / 149 | 0.60 | 0.00 |
| No hedged swaps | 80 / 223 | 0.61 | 0.62 | 81 / 148 | 0.58 | 0.00 |
| No probes | 84 / 175 | 0.81 | 0.07 | 78 / 135 | 0.78 | 0.00 |
| No repeated batches | 83 / 175 | 1.04 | 0.61 | 81 / 141 | 0.79 | 0.00 |
| A 409 for all overlapping swaps | 80 / 210 | 0.61 | 0.63 | 81 / 152 | 0.59 | 0.00 |

- **A target success rate alone is unstable.** On `s3` about a quarter of the hedges win at any delay. A target of
  20% drove the delay to its minimum (63 / 115, 1.25 puts), and one of 30% to its maximum (82 / 179). So the
  configured delay is a floor that sets the cost, and the delay grows only while under 5% of the hedges win.
- **I expected hedges to be useless on `s3-measured`.** They gain 16 ms at p99.
- **Adaptive probes were wrong.** On `s3-measured` a probe rarely beats the response, so they stopped. But a probe
  also takes the slow first read of each new head from the readers, whose p99 rose from 54 to 58 ms in virtual time
  and from 72 to 101 ms on sockets. Probes now keep their delay, and the p99 in virtual time is 52 ms (sequential: 53).

Hedges, repeated intents and retries draw on the store's [budget](store-hedging.md). A swap that no request waits for is
not hedged.

## Lone commits

The claim of a vacant branch stages two intents for the next position, so the first record needs only its intent.
Evaluating before the claim would also carry it, but losers of the claim would write intents under the winner's epoch
sequence, which the collector and backups take as unique. An epoch with one request, on a branch without a commit for
3 s, lists nothing and confirms by its release.

| Lone commit on `s3` | p50 / p99 | puts | listings |
|---|---|--:|--:|
| Staged, with the early release | 173 / 331 | 6.80 | 1.10 |
| Also reserved intents, a hedged and probed claim, and no listing | 156 / 264 | 5.21 | 0.08 |
| The same without staging | 196 / 316 | 7.04 | 0.04 |

A reserved intent that is never put can leave the head without the position advancing. Direct readers at first waited
for that position until they took over. The model has no such step; a scripted scenario found it.

## On real sockets

Release 5d7754a against the commit "Overlap each intent put with the swap that names it", which has other work too,
and still adaptive probes. Three alternating runs of `zograph-bench` with `--scale 0.0001`, release builds without
LTO, all rows at once on an otherwise idle machine of 32 cores. No run had a violation.

| Case | Released p50 | p99 | Staged p50 | p99 |
|---|---|---|---|---|
| `commits --servers 400 --duration 40 --read-rate 100` | 110, 110, 108 | 199, 195, 191 | 73, 72, 70 | 137, 141, 147 |
| Its reads | 22, 22, 21 | 56, 57, 59 | 22, 22, 22 | 62, 61, 70 |
| The same on `s3-measured` | 139, 138, 138 | 208, 208, 204 | 81, 82, 82 | 152, 152, 144 |
| Its reads | 28, 28, 28 | 76, 72, 72 | 31, 30, 29 | 89, 101, 118 |
| `--store-only` | 242, 240, 243 | 391, 392, 392 | 240, 239, 240 | 457, 434, 430 |
| `--servers 16 --rate 1000 --kind increment` | 118, 117, 116 | 208, 197, 195 | 75, 75, 75 | 137, 138, 137 |
| `idle --requests 100`, write | 240, 235, 236 | 384, 458, 415 | 217, 226, 219 | 358, 343, 346 |
| The same, status call | 194, 190, 182 | 349, 321, 371 | 146, 142, 126 | 236, 241, 212 |
| `branches --forks 100 --merges 12`, fork | 301, 298, 295 | 1,272, 825, 783 | 273, 260, 255 | 707, 721, 725 |
| The same, merge | 347, 307, 313 | 392, 679, 451 | 237, 247, 234 | 349, 384, 353 |

The first row took 0.87 to 0.90 puts per commit. The reads and `--store-only` have not been measured on sockets since
the changes to probes and listings. Virtual time does not reproduce the higher p99 of `--store-only`;
[commit-tail.md](commit-tail.md) has its cause.

## Checks

The model has 1.1 million states with a collector and 1.7 million with readers. Both at once did not finish in 8 minutes, nor in one
after a swap had become a single step, which loses no schedule. With takeovers and deletions as single steps too it has 730,000 states, and
adds a reader that finds an acknowledged intent collected. Omitting any of the 17 safeguards
breaks a property within 12 steps. It has one branch, so the order of a pin and its fork is a safeguard of the collection model. The code is checked by
the simulator, whose audit checks at every write that the published position never falls, that no staged intent or void
marker is deleted, and that a takeover undoes only what it has made void.

## Removal

Staging was off by default because it can lose an acknowledged commit without an error (`bug-lost-staged-intent.md`), so no deployment should
turn it on. It still cost every other part of the protocol: readers, the collector, `verify`, backups and the listing each had to tell a stored
head from an *acknowledged* one that no object held, and a reader could need to take over. Commit 7664467 is the last that has the code, its
model (`model_check/staging.rs`) and its scenarios.

What remains is the upgrade's resolution of staged heads, and the collector's rule that void markers stay. An intent is a plain put again, since
no takeover competes for its name.
