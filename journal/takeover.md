# Takeover

## Problem

When a committer dies, up to 400 processes are waiting for it with stale heads. One must take the
role within a second or two, without 400 competing swaps, and without deposing a committer that is
merely slow or that only one process cannot reach.

## Design

- **Detection by the head, not by the request.** A committer with pending requests swaps at least
  every 250 ms, also while it loads its state or waits for a cold read. A waiter looks at the head
  after 300 ms, and acts when the sequence has not moved for 800 ms or 13 median put latencies.
- **A ping separates a slow request from a broken route.** After 700 ms without any response from
  the committer, requests go through the store as well. Doing that for every slow request would
  double the load exactly when the committer is overloaded.
- **Claim first, load second.** Only the winner loads state and writes intents. The head's own
  fields follow from the intents alone, so finishing the chain needs no table data.
- **Predictable intent names.** A takeover fetches the next 9 names, 3 at a time, instead of listing.
  Missing an intent is safe, since none of its requests has been answered.
- **The new committer tells the old one.** A committer that is cut off from the store alone cannot
  read who replaced it, and its own clients would wait for the whole outage.

## The stagger

A process that swaps within about 50 ms of the winner has not seen the winning swap, and fails.
With delays uniform over a window W, N waiters fail about N × 50 ms / W times: 20 times for 400
waiters even with a whole second. The delay is therefore W × (1 + ln u / ln 400) for a uniform u,
whose density grows exponentially. The expected number of failures is then about e^(6 × 50 ms / W)
− 1 whatever N is, which is 0.8 for W = 500 ms. The uniform option was only computed, not built.

## Measured

The `latency_model` example, on the baseline: 400 nodes, 1,000 commits/s, the worst of 20 seeds.

| Committer cut off from | Longest write | Failed swaps |
|---|--:|--:|
| Everything | 1,795 ms | 4 |
| The store | 1,714 ms | 2 |
| Its peers | 2,716 ms | 0 |

The last row needs no takeover, yet was the slowest. All requests of the first 700 ms reach the
store together, and the head then kept only 640 replies; a submitter that misses its reply sends
again after 2 s. The head now keeps as many replies as the table versions leave room for, about
2,000 with 70 tables.

## Deciding an attempt once

A copy of an attempt can arrive by either route after any delay, and must not commit after another
copy was refused. Remembering every decision of an epoch takes unbounded memory, and forgetting by
age would make safety depend on a clock. Options:

1. Forget by swap sequence, and have attempts name the sequence they saw. Under overload the table
   fills faster than the sequence advances, so even fresh attempts would be too old.
2. Remember only refusals, since the write-ID index remembers commits. Wrong: a duplicate of a
   committed attempt could be throttled before the index is consulted, which is a false refusal.
3. Number the generations of the table itself, and have attempts name one. Chosen. A generation ends
   by size, four are kept, and an older attempt is told to start again.
