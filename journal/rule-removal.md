# Rule removal

## Problem

A check that has never failed may be unable to. Each safety rule was therefore removed from the real
code in turn, to see which check notices.

## Method

One uncommitted build had a switch for each removal, chosen by an environment variable. For each,
the 200 fixed seeds of the test suite ran, and the scripted scenarios apart from the load tests.
With no switch set, everything passed.

## Results

| Rule | Edit | Seeds of 200 that fail | Most frequent finding | A scripted scenario fails |
|---|---|--:|---|---|
| No outcome before its state is published | Refusals are sent from the sequencer | 67 | No version justifies the refusal | No |
| | Replays and status answers are | 74 | A write is acknowledged before it is published | Yes |
| A failed swap is unknown | A 5xx or a timeout refuses the pending requests | 38 | A refused call committed | Yes |
| | A 412 does | 52 | The same | Yes |
| A refusal only when no copy can commit | The ledger remembers no decision | 5 | The same | Yes |
| | The ledger admits attempts older than its memory | 3 | The same | No |
| | A committer accepts attempts of other epochs | 0 | | Yes |
| | Throttling is final after an unknown outcome | 2 | The same | No |
| Write IDs never expire | IDs from before the checkpoint are ignored | 76 | Verification: the index differs from the log | Yes |
| | The payload's digest is not compared | 75 | Another payload committed under the ID | No |
| "Not committed" is a fence | The status call writes nothing | 117 | A write committed after "not committed" | Yes |
| A read waits for a fresh head | A head 100 ms old is accepted | 75 | The read is stale | Yes |
| | The committer answers from its last known head | 9 | The same | No |
| Fence, then delete | Files below the fence may be published | 0 | | Yes |
| | An aborted job may publish | 0 | | Yes |
| | The fence passes open jobs | 4 | A compaction meets a missing file | Yes |
| | A state below the bounds may be pinned | 1 | Verification finds damage | No |
| | Undecided intents are deleted | 54 | A head refers to a missing intent | Yes |
| | The pin of an undecided fork or merge is released | 2 | A collection meets a missing file | No |
| Commits are serializable | Read keys are not validated | 107 | The rows differ from the replay | Yes |

The models have their own list in [model-check.md](model-check.md).

## What failed

The first pass had only the random runs, with 400 seeds. The other-epoch attempt and the aborted job
failed none, and the file fence 3, all beyond the fixed 200. Each needs a long chain: a process
paused between an upload and its publication, for as long as a whole collection takes; or a
duplicate of a refused write that reaches the same process in a later epoch, after the refusal's
cause has gone. Two scripted scenarios now build those chains. One of them at once found a real
fault: an aborted job reported its collected files as damage.

The same pass showed that a new regression test, for the limit on the median latency, passed without
the limit. It tested a takeover, which another timeout bounds anyway, and was rewritten.

Four removals are caught only by one to three of the fixed seeds. A change to the code reshuffles
every schedule, so a later suite may miss them; a run of a few thousand seeds is the dependable
check for those.
