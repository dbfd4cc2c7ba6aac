# Resends keep a branch collapsed after a failover

- **Status:** Fixed by [a shorter queue](work-queues.md) and [a cheaper cold start](bug-cold-committer-multiplies-its-work.md). The change below is not in the code. It bounded the copies, but servers with little spare processor time still collapsed.
- **Found by:** A model tester of progress.
- **How it shows:** 48 servers on two cores carry 700 commits/s from clients that resend every 0.3 s. After the loss of the committer
  and both standbys, nearly all writes are refused for as long as the load lasts.
- **Cause:** The pending copies grow with the square of a stall's duration, and nothing refused them in its first 3 s. Their request
  threads starved the takeover, which took about 4 s. After that, refusing the backlog left the committer too little time to reduce it.
- **Change that was tried:** A server that has had no decision for 1 s, has 16 units of small writes pending, and has seen a write ID twice in that
  time, refuses new writes until the next decision. A committer shortens its queue once over 256 copies outnumber its pending writes.
- **Cost:** If clients resend, writes are `throttled` after about 1 s of a stall instead of 3 s. That includes the writes of other
  clients of the same server, unless they are light clients. Nothing changes without resends.
- **Results:** Every run, named by the cores that the servers used before the fault. The load was always the same, but other work
  changed the machine's speed. From 1.4 cores, and in the two runs at 1.2, the storm began before the fault. A star marks a run under `perf`.

  | Build | Recovered within 15 s | Did not |
  |---|---|---|
  | Before | 0.9\* | 0.8, 1.0, 1.0\*, 1.1, 1.3, 1.8, 1.9, 1.9, 1.9 |
  | Only the committer's part | | 1.3, 1.4 |
  | The change | 0.7, 0.8, 1.0 | 1.0\*, 1.2\*, 1.2\*, 1.4, 1.5, 1.8, 1.9, 1.9, 1.9 |
  | The change, and a `Retry-After` of 1 to 7 s | 0.8, 0.8, 0.9 | |

- **Not kept:** The longer `Retry-After` showed no gain over the change alone, and would delay every refused client.
- **Test:** `test_resends_after_failover_do_not_collapse_branch`, an expected failure.
