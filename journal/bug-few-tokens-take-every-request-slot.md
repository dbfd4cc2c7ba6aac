# A few tokens took every request slot

**Found by** the developers, as a known issue. In a test with the default limits, 16 greedy clients left nothing for
another.

**Cause.** A client could hold as much as remained free, so each client that arrived halved the remainder. The memory of
small requests had the same rule.

**Fix.** Of the last tenth of either capacity, a client gets only a 128th of what is free. The test has 300 greedy
clients. [A later fix](bug-greedy-tokens-take-every-request-slot.md) covers any number.

**Cost.** A client with many requests in flight is refused from 90% of the capacity on.

**Tests.** `admission::tests::hundreds_of_greedy_clients_leave_capacity_for_another`.
