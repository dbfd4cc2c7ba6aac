# Under sustained overload, the largest requests rarely get memory (open)

- **Found by:** the developers, when they measured the [memory budget](memory-budget.md).
- **Symptom:** A request that needs much of the common pool is `throttled` for as long as smaller ones keep arriving.
- **Cause:** Nothing queues for the pool. A smaller request takes each freed part before enough is free.
- **Possible fix, not tried:** Keep freed memory for the oldest refused request. A refused request has ended and may never be resent, so
  that idles the pool. Waiting instead can deadlock, because a request reserves in steps and holds its body meanwhile.
- **Test:** `large_request_gets_memory_under_sustained_overload`, an expected failure.
