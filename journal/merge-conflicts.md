# Totals, pages and resolutions of conflicts

## Problem

A merge with 115,827 conflicts listed 100 and stopped. There was no total, no second page and no way to choose a side
for some of them, and a dangling edge was refused whatever `on_conflict` said.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to count | In every merge; after the first conflict | After it. A clean merge reads its rows once, and a conflicting one repeats them in a read-only survey |
| Pages | Store the conflicts; compute each page again at pinned versions | Compute again: no state, any server, and only the read right. Each page costs a dry run, so a page may have 10,000 |
| The request for a page | A new endpoint; a dry run with a cursor | The dry run, which already becomes a job when it is slow and exists in every client |
| Dangling edges | Resolve only by an explicit rule; also by `on_conflict` | Also by `on_conflict`: "this side wins" has one meaning for them, and the refusal under both sides was the complaint |
| A dangling edge in a unit | Change the one row; take the unit whole | Whole, or the file would again be a mix under one hash |

Restoring a unit can bring back edges whose nodes are gone, so the survey repeats until it decides nothing new. Each unit
is decided at most once in those passes, and after that the edge is dropped. That bounds the passes, and is why some
resolution always exists.

Dangling edges are counted only when no other conflict remains. Under a provisional resolution, the count would include
edges that the real one does not leave dangling.
