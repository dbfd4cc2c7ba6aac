# Resends keep a branch collapsed after a failover

- **Status:** Reduced by [a shorter queue](work-queues.md) and [a cheaper cold start](bug-cold-committer-multiplies-its-work.md). [The last cause](#refusals-took-the-committers-core) of a collapse was the cost of refusals.
  The change of this list is not in the code. It bounded the copies, but servers with little spare processor time still collapsed.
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

## Refusals took the committer's core

The script that first showed the bug still failed. These rates are from a release build, with the counters of all servers and the run time of each thread:

| Seconds after the fault | Commits a second | Refusals a second | Cores of all request threads | Cores of the committer's commit thread |
|---|--:|--:|--:|--:|
| Before | 712 | 0 | 0.73 | 0.22 |
| 7 | 272 | 2,863 | 0.99 | 0.09 |
| 14 | 294 | 6,131 | 1.42 | 0.12 |
| 39 | 256 | 11,715 | 1.65 | 0.07 |

**Cause.** There was one takeover, after about 1 s, and few copies reached the committer. But every refused write returned after 1 s, and a refusal costs about 0.14 ms. So the backlog of the first seconds
filled the cores, and the committer's thread waited for one during 90% of the time. It then committed less than was offered, and the backlog grew. Further takeovers, which one run below had, are an effect of the full cores.
[Reads had the same fault](bug-refused-reads-fill-cores.md). The simulator cannot show a cure, because its clients ignore `Retry-After`.

**Fix.** A sender computes the `Retry-After` of a small write as it does that of a read: the square of its recent writes for each answer, at most 8 s, times a random factor of 0.5 to 1.5.
It counts all clients of the branch together, since each of 400 tokens has few refusals. Light clients and large writes still get 1 s.

**Measurements.** The share of the probes that commit from 15 s after the fault; the script requires 90%. These are all runs of the development profile, whose servers need 1.2 cores for 400 commits/s,
as those of a release do for 700. Both builds ran at once, each on four cores of a machine with a load average of 40 to 110.

| Commits a second | Cores before the fault | Before, % | With the fix, % |
|---|---|---|---|
| 400 | 1.1 to 1.5 | 100, 100, 100, 100 | 100, 100, 100, 100 |
| 550 | 1.3 to 1.5 | 99, 5, 99 | 97, 83, 99 |
| 700 | 1.5 to 2.0 | 2, 3, 5 | 47, 49, 35 |

The run with 83% had recovered after 40 s. In that run and in the three at 700/s, writes were refused before the fault too.
A release build of ff89babd, on eight cores of a machine with a load average of about 50, had 82, 96, 84 and 36% at 700/s. So the script passed once in four runs.

**Repair.** A model tester stopped the store for 2 s, which refuses every write too. Writes then took 11 s on idle servers. The delay is now at most 1 s more than the refusals have lasted, plus 1 s for each 100 refusals a second
(`a_short_stall_delays_few_writes_no_longer_than_it_has_lasted`). Without the second term, the test below had 57,472 refusals, above its limit of 50,000.

**Cost.** In a lasting overload, a refused write returns after up to 12 s instead of 1 s.

**Open.** A backlog shrinks only by the spare capacity, and a cold successor has less than its predecessor. With nearly full cores, refusals therefore continue for over 15 s.

**Test.** `the_resends_of_a_backlog_do_not_multiply_the_refusals`.
