# The counts of a write

A receipt says how many rows were inserted, updated and deleted, and a replay must say the same. So the committer
computes the counts and stores them with the result. After any evaluation, each written primary key is looked up in the
snapshot, so one mechanism covers mutations, queries, detached edges, owned rows and merges.

| Question | Choice | Why |
|---|---|---|
| Is an upsert with equal values an update? | Yes | Comparing values would make concurrent upserts of a hot key invalidate each other. Existence rarely changes |
| Loads, restores, adopting merges and drops | Read their runs if those have at most 10,000 entries; otherwise no counts | Their time in the committer must not depend on their size |
| A diff after the commit, in the answering server | Not built | A replay would lose the counts when the version expires, and every large write would pay for a diff |
| A reply through the store | A result of up to 7 bytes travels in the head | Otherwise each commit would need another get. The head now keeps a third fewer replies, to stay within its size |

The cost: an upsert is no longer blind. A cold one takes a round trip to the store, shared with the checks of endpoints.
`commit_cost` in a development build, best round of three alternating runs: evaluation took 18.2, 19.2 and 24.8 µs before,
and 24.6, 24.4 and 34.0 µs after. The machine was busy, and the two builds also differ by other commits of those minutes.

A replacement has just scanned the rows that it writes, so it tells the transaction which existed, and those are not looked up. So does an update, and a write to a table with an index.
Under load the lookups cost far more than in that example, 19% of the committer; [commit-cpu.md](commit-cpu.md) has what remains.

Metadata wraps the payload after its digest is computed, and is appended to the log entry's details. Old entries decode unchanged.
