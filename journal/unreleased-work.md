# Unreleased work

Commit `2f5a0cb1` holds work that followed `d45d1a47` and never passed CI: search indexes, Bolt, resumable tasks, schedules, JWTs, MCP over HTTP and shared arrays.
It is one commit with the files of that work, whose own last commit, `24bbc313`, is not in this repository. The next commit restores the tree of `d45d1a47`. No independent test has covered those features.

Its journal, changelog and known issues name these faults that `d45d1a47` has too:

| Fault | State |
|---|---|
| [Hedged gets close connections](bug-hedges-close-connections.md) | Ported |
| `check-store` takes minutes on SeaweedFS | Ported |
| One overflow shrinks the commit queue (`committer/credits.rs`) | [Ported](bug-cold-committer-multiplies-its-work.md), with the limit on delegated writes |
| Replicas multiply during a cold start (`read_routing/demand.rs`) | Not ported, for the same reason |
| After a store outage, a pending get waits for its next hedge (`request.rs`) | Not ported; it only shortens a wait |
| Five kinds of rare failure in 78,000 simulator seeds | It has no fixes for them |

`git show 2f5a0cb1:journal/cold-start-collapse.md` has the measurements.
