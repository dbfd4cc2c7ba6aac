# Reading lineage

## Problem

A state's ancestors are a version vector with one row for each branch incarnation that it descends from. Every merge, diff and checked
deletion decoded the whole vector of both sides, without reserving memory. With a branch for each task of an agent, `main` gains a row
for every merge. A one-row merge took 6 ms of CPU at first and 285 ms after 120,000 names, and 32 at once took a 512 MiB server to 1,132 MiB.

## Options

| Option | Verdict |
|---|---|
| Cache the decoded vector of `main` | Not built. Each fork has a vector of its own, and a cold server still reads all of it |
| Delete the rows of dead names | Not built. It needs a proof that no readable state will ever compare them, and does nothing for live names |
| Scan the rows stamped after the last common version | Right if the other side knows this incarnation. But a fork stamps all inherited rows with its creation, so a fork of a fork would have to open its parent, and each parent's log |
| **Scan one side, newest layer first, until the counts agree** | Chosen, with the previous bound where it applies. No stored byte changes, so it works on every format |

Each row has the number of ancestors of its commit. Suppose the scan has found `missing` commits that the other side lacks, and a common
commit `L`. Then `count(L) ≤ common ≤ count(state) − missing`. If the two ends are equal, nothing else is missing and `L` is the only
merge base. So the order of the scan is only a heuristic: a bad order costs time, never the answer. A fork's own layer has its source, and
the next layer has that branch's source.

Criss-cross merges never reach that equality. They scan once for each base, and keep only the missing rows and one candidate in memory.
The missing rows are reserved in the request's working set. A checked deletion now looks up single rows of the other branches.

## Measurements

Development build, three shared cores, one run each.

| | Before | After |
|---|---|---|
| Bytes that a cold process reads for a diff, two merges and a checked deletion, after 3,000 names of 192 bytes | 513 KB, with only the early end of the scan removed | 175 KB |
| CPU of a one-row merge into `main` on eight servers, at first and after 15,000 names; mean of 12 | | 5 and 4 ms |
| Peak of a server that runs 32 merges at once, at the same points | | 47 and 48 MiB |

A second run had 3 ms at first and 6 ms after 50,000 names, with peaks of 48 and 49 MiB. CPU time has a resolution of 10 ms for each sample and
includes background work, so these runs cannot show a ratio below 2. A million names have not been measured.

## What remains

- A fork whose inherited layers were rewritten (`--include-inherited`, or a chain deep enough to exceed 32 layers) has one large layer, and
  a comparison may scan it up to the row of its base. So does the first criss-cross merge of a branch. Memory stays bounded.
- Merging `main` into an old fork writes a row for every name merged since, in one commit.
