# Refused reads kept shared cores full, and delayed commits by seconds

**Found by** benchmarks of 16 servers on two and four cores, after [replicas had stopped multiplying](bug-waiting-adds-replicas.md).

**How it showed.** `zograph-bench commits --servers 16 --server-threads 2 --cache-mib 8 --read-rate 3000` on two cores had a commit p50 of 4.7 s, which rose for as long as the reads lasted.

**Cause,** from the run time and the wait time of each thread. Every refused read returned after 1 s, so the offered rate grew by the excess in each second. Each refusal also cost a call of a replica,
and the sender's get of the head if that was not advancing. About 15 threads were always runnable, and each got an equal share. That was too little for the committer, the store's emulator and the load generator.

**Fix.** A sender counts the answers and refusals of each client that a full queue has refused. It forwards 1.2 times the reads that are answered, and refuses the others itself.
`Retry-After` is the square of the reads for each answer, at most 8 s, times a random factor of 0.5 to 1.5.

**Measurements.** Commit p50 in ms, one run of 20 s each, on 9.6 M rows. Clients resend for 22 s. The builds had a switch for each change. Other jobs took up to a quarter of those virtual cores,
and the development profile needs more CPU time than a release. Repeated runs differed by a factor of up to 8, so only the large differences count.

| Variant | 3,000 reads/s on 2 cores: 16 servers | 4 servers | 1,000 commits/s and 2,000 reads/s on 4 cores: 16 servers | 4 servers |
|---|--:|--:|--:|--:|
| Before, release build | 4,681 | 1,243 | 289 | 131 |
| Before, clients resend for 90 s | 10,656 | 7,735 | 10,929 | 796 |
| The fix | 547, 711, 4,112, 4,511 | 306, 481 | 910, 1,501, 2,806 | 217 |
| The fix, and a queue that falls to a 20th or 25th instead of a fifth | 593 | 1,162 | 297 | |
| The fix, and request threads with a nice value of 5 | 2,194 | | 238 | |

With 3,000 reads/s on four cores, 16 servers had 703 ms and rising before, and 209 ms with the fix. With 2,000 reads/s on two cores, only the refusals by senders gave 9,083 ms,
only the longer `Retry-After` 7,565 ms, and neither 9,855 ms.

**Not kept.** The smaller queue would also limit a replica to 8 reads a thread if other programs fill its machine. The nice value would let every other program of the machine precede the requests.

**Cost.** A refused read returns after up to 12 s, also if the overload has ended by then. A sender refuses a client's reads for about 2 s longer than the replicas do.

**Open.** With 16 servers the commit p50 is still over twice that with 4. In the second case the committer's threads get less than they need, and its queue grows.
In the first, parsing and refusing the requests takes half of both cores, and the generator falls behind. The fix was not measured in a release build.

**Tests.** `a_sender_refuses_the_excess_of_one_client_until_the_replicas_have_room`, `the_delay_of_a_resend_rises_with_the_share_of_refused_reads`, `retry_after_is_that_of_the_error_or_one_second`.
