# Each hedged get closed a connection

**Found by** a profile of a cold start at 3,000 commits/s, in the [unreleased work](unreleased-work.md). The search for free ports took 12 of 32 cores.

**Cause.** HTTP/1.1 cancels a request by closing its connection. A slow store causes hedges, each hedge's loser cost a new connection, and those slowed everything further.

**Fix.** A dropped get continues for up to 2 s, and a response of up to 128 KiB is read to its end. In that work it lowered the connections of the first 10 s from 36,000 to between 22,000 and 26,000, and did not end the collapse by itself.

**Cost.** A lost get holds its socket for 2 s longer.

**Test.** `a_dropped_get_keeps_its_connection`.
