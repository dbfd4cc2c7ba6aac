# Commits in a copy that followed a busy head were acknowledged

**Found by** a model that reviewed the [check after a pause](bug-unchecked-moved-endpoint.md).

**How it showed.** The committer's endpoint moved to a copy that was under 250 ms behind. Other servers acknowledged its commits for up to 10 s, and the original had none of them.
A server whose own endpoint had moved acknowledged commits that only the original had.

**Cause.** A sender checked only the first commit after a pause, which rested on a guess about how long copying takes.

**Fix.** A sender passes a reply on only once its own store, or a witness's, has the head that published it. The guess, its two timers and the early read of an epoch's head are gone.

- The replies of one swap share a get, and a get that has already returned a later head counts.
- Each member keeps to its share of 3,000 gets a second, after a burst of four. Without the burst, a commit through one of 400 servers would wait up to 133 ms for its get.
- The reply names the position too. Hedged swaps have one sequence and different records, so a store and its copy can each apply another.

**Cost.** One get for a forwarded write. On real processes, 100 commits a second through 400 servers went from a p50 of 114 and a p99 of 188 ms to 140 and 225 ms (medians of three runs, alternating with `d45d1a47`). In the simulator, with 400 servers and 1,000 commits a second, the p50 rose from about 108 to 130 ms and the store's requests from 750 to 1,800 a second.
The slowest commit of a graceful exit rose from 305 to 341 ms, as a mean of 16 seeds. A server whose gets are slow is as slow for every write, up to the 1 s after which it asks a witness.

## What remains, and the attempts at it

A copy can equal its original in every byte, and a proxy can move an endpoint between two requests of one connection. So a process can tell the stores apart only by an object that has changed
in one of them, and only with a request that follows the change.

| Case | What an exact check needs | Measured when built |
|---|---|---|
| The writes that a moved sender has sent before its first reply commit in the original, and get `outcome_unknown` | The sender puts an object, which the committer gets before it sequences the write. No read can replace the put, since the stores are equal until the commit. The intent cannot overlap it, since a takeover would publish that | The slowest commit of a graceful exit took 567 to 640 ms on four seeds. The promise is 450 |
| A moved reader gets the original's later versions, for up to 10 s | A get by that reader after each answer with a new head | With both checks, the p90 of lookups that rise gradually after a restart was 806 ms on one seed and infinite on another, instead of 64 and 52. The limit is 300. `many_readers_of_an_idle_branch_share_their_gets_and_start_no_committer` failed too |
| A replica on a copy that keeps following a busy head answers with the copy's lag, for up to 10 s | A get in a second store during each read | With a witness's shared gets instead, that p90 was 335 and 502 ms |

The checks of reads cannot be exact at every rate either: 20,000 reads a second through 1,000 servers need nearly as many gets of one key, and S3 allows 5,500.
A replica still notices its move at the first write that it forwards, and at the first read from a server that has seen or confirmed a later head.

A commit is lost only if the endpoint of the server that answers its client has moved too, or that of its witness while its own store is silent.

**Tests.** `a_commit_in_a_copy_that_follows_a_busy_head_is_not_acknowledged` and `a_commit_in_a_copy_is_not_acknowledged_if_the_original_has_a_head_with_its_sequence`.
`a_process_on_a_copy_stops_sending_writes_to_the_committer_of_the_original` used to require the acknowledgement, and now forbids it.
