# One client's write queries delayed another's commits

**Found by** a model tester of progress under overload.

**How it showed.** While one token overloaded the committer with write queries, each commit of 500 indexed rows by another took 5 s.

**Cause.** Such a commit is a heavy evaluation, and all heavy evaluations of a size class shared one queue in the order of their arrival.

**Fix.** Each run queue serves the authors round robin, with a quantum of 50 ms of thread time, and one author's evaluations oldest
first. The flag `is_light_client` was not used: it counts requests at one server, so it misses a client with few slow queries, and
one that uses another server.

**Cost.** A search of the queue's clients for each slice. Writes under one token still share one queue, whose wait is now
[bounded](bug-heavy-writes-refused-late.md).

**Test.** `heavy_writes_of_one_client_do_not_delay_those_of_another`.
