# Forks took a server beyond its memory, and then blocked its jobs

**Found by** a model tester of load and memory.

**How it showed.** 4,000 forks of 70 tables, with one commit each, took a server with `--memory-mib 512` to 780 MiB. Two minutes later the idle server still refused every job with `throttled`.

**Cause.** A branch was charged a third of its memory: the estimate omitted the first chunk of each memtable, the runs that a fork's first commit lists, and the committer's tasks.
A committer was charged nothing for its first 3 s. The measured memory refused reservations, but only the accounts started an eviction, and they had room.

**Fix.** A refused reservation evicts the caches and tries again, whichever check has refused it. A dormant committer reserves its state at once, in the class `recent_committer`, or gives its role up.
Unused branches are also evicted after every 64 new ones. The estimates follow the growth of the resident memory over 1,000 forks:

| Fork with one commit | Resident KiB | Charged before | Charged now |
|---|--:|--:|--:|
| A few tables | 97 | 38 | 115 |
| 80 more tables | 267 | 91 | 302 |
| A few tables, deleted | 37 to 47 | 18 | 50 |
| 80 more tables, deleted | 120 to 124 | 17 | 133 |

The 4,000 forks now take 266 MiB.

**Cost.** A server keeps the role of a quarter as many quiet forks, about 700 of that size with 2,048 MiB, and a third as many unused states. The next commit on another fork must claim the role again.

**Tests.** `test_short_lived_forks_stay_within_limit_and_leave_room_for_jobs`, `caches_are_evicted_if_the_measured_memory_refuses_a_reservation`.
