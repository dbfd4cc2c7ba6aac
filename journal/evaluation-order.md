# The order of heavy evaluations

The order among [clients](bug-heavy-writes-delay-other-client.md) and the [early refusal](bug-heavy-writes-refused-late.md) were added later.

## Problem

Heavy evaluations yielded every few milliseconds, and so shared their threads evenly. 32 write queries of 1 s on two threads all
reached their limit of 5 s: the server worked at full load and completed nothing. Its answer, `limit_exceeded`, also blamed the
queries.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A permit for each thread, held to the end | A cold commit mostly waits for the store. Two of them would stop all others with the threads idle |
| Release the permit for each wait | The semaphore puts the evaluation at the back, which is even sharing again |
| Least attained service first | Best for short ones, but evaluations of equal size all end last |
| Drop an evaluation that turns out long, and start it again in its turn | A fresh snapshot and timer, but one of 60 ms would waste 50 |
| **The oldest evaluations that can run do, one for each thread** | Chosen |

## Design

- An evaluation that waits for the store leaves its queue and returns to the same position, so no thread idles. The request timer
  already tells a yield from a wait.
- There are four queues: for small and for large payloads, and in each for the first 50 ms of thread time and for the remainder. So a
  commit of 2,000 rows does not wait for slow queries. They replaced the start permits of large requests.
- An evaluation that has lost once skips the queues, because others wait for its reservation.
- A queued evaluation compares its position times the mean duration with its deadline every 0.5 s, and is `throttled` if it cannot
  end in time. The mean is unknown until one has ended. The first rule left a fixed 5 s; as the deadline neared, small changes of the
  mean then refused writes that had waited 10 s. The margin is now a third of the estimate, which shrinks as the write advances. That did not
  end late refusals: under sustained overload their p99 was 9.2 s against 10.1, with a median of 0.6 s in both runs.
- The time limit of a write query excludes its time in the queue.

## Result

Three servers of two threads, the `s3` profile, 100 small commits a second, dev build, load average 78 on 32 cores, one run each,
with the fixed margin. The small commits' p99 was 144 ms before the disturbance.

| Neighbour | Committed | Refused | Small commits' p99 |
|---|--:|---|--:|
| 29 queries of 0.9 s at once | 24, the last after 12.1 s | 5, within 2.1 s | 138 ms |
| 31 that all set one row | 14 | 17, within 2.1 s | 168 ms |
| 31 clients that repeat queries of 1.8 s, and one that commits 2,000 rows | 179 in all, with a median of 93 ms | 204, with a median of 0.6 s | 142 ms |

Read queries still share their threads evenly: 16 of 0.9 s on one thread all ended after 14 s.
