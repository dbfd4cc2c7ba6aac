# Membership

## Problem

Servers knew only the committers and followers that a head named. A shared cache needs a list of all servers, on which they mostly agree. Three
promises constrain it: an idle database sends no request, store traffic follows the load and not the number of servers, and no answer depends on the list.

## Options

The figures of the first three options are arithmetic; they were not built.

| Option | Store requests of 2,000 active servers | Objection |
|---|--:|---|
| Each member renews an object every 30 s, and lists them all | 67 puts/s, 133 listings/s | Quadratic |
| The same, and one member folds them into a summary that all read | 67 puts/s, 67 gets/s | More puts than 100 commits/s need. An idle server must not renew, so it looks dead although its cache is full. Dead members leave objects for the collector |
| Gossip | None | Never quiet, and it still needs the store for its first addresses |
| **One object, changed only by joins, exits and failures** | No puts, 10 gets/s | One key accepts about 15 swaps a second |

The first plan was the second option. Renewals were dropped because their absence cannot tell an idle server from a dead one. A failed call can.

## Design

- **Failures.** A member that has failed calls for 4 s is marked as suspected in the list. An active member reads the list twice within the removal
  timeout, and clears its mark. So the store is the arbiter, and a server that is cut off from its peers removes none that is active. Each
  member also probes its successor in the list when it reads the list, which finds failures of members that nobody calls.
- **Contention.** The losers of a swap send their changes to its winner, which the list names, and the winner writes them together.
- **Propagation.** Every message carries the generation of its sender's list. A process reads the list when it sees a higher one. All
  members together make at most 200 such gets a second.
- **No timers.** Maintenance starts from other work. A probe does not count as work unless it brings a newer generation; otherwise probes would
  travel around the list for ever.
- **Ranks.** Weighted rendezvous hashing needs a logarithm for each member. Since `-ln(1 - x) >= x`, a member whose linear cost exceeds the best so far
  is skipped, which leaves about `ln(n)` logarithms in a pass.
- **Groups** have at most 512 members. With 64, a group of 256 MiB caches would hold a third of a graph of 38 GB.

## Measurements

One run on six busy cores with the `s3` profile. 200 servers that started within 4.5 s were all listed a second later, after 484 swaps and 1,621 gets of the list.
After all were killed and 20 others started, the dead entries disappeared in 55 s. When 18 servers exited together, 11 could not leave the list within their timeout of 1 s,
and stayed in it as failed members. `zograph members` took 0.14 s for 400 servers.
