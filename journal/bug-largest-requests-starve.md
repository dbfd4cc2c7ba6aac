# Under sustained overload, the largest requests rarely got memory

- **Found by:** the developers, when they measured the [memory budget](memory-budget.md).
- **Symptom:** A request that needs much of the common pool was `throttled` for as long as smaller ones kept arriving.
- **Cause:** Nothing queues for the pool. A smaller request took each freed part before enough was free.
- **Not built:** Waiting can deadlock, because a request reserves in steps and holds its body meanwhile. Keeping a number of bytes free fails too: a body's
  need is known only after it has been read, and the first steps of its resend would look like a small request.
- **Fix:** A resend is recognized by its declared length, or by the first size that it asks for. After three refusals its class admits no other large request,
  until it has succeeded, has not returned for 3.5 s, or has had 10 s. The others then have twice as long.
- **Cost:** Large requests can be refused for a third of the time while memory is free. Small ones have their own classes.
- **Limit:** Each process counts its own refusals, so a body whose resends are spread over many full servers gets no turn. Only tests of the budget check this fix.
- **Tests:** `large_request_gets_memory_under_sustained_overload`, `a_resent_large_body_gets_memory_beside_a_stream_of_smaller_ones`.
