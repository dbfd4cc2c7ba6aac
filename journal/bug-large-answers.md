# Large answers delayed commits and cheap reads

**Found by.** A benchmark of reads; a tester of progress showed it on servers.

**Symptom.** 40 answers of 10 MB a second through 12 servers on two cores raised the p99 of commits from 0.13 to 0.68 s, and that of
point reads from 0.05 to 1.14 s.

**Cause.** The limit on reads counts them, and 40 are few. A follower built such a page without a pause on the thread of its short
reads, and an answer above 8 MiB twice.

**Fix.** A request for over 4,000 rows uses the lane for large answers at once, and runs on the evaluation threads. Each follower
limits the thread time of answers above 256 KiB while its short reads or its heartbeats queue. The signal is the follower's, because
the committer's own calls were hardly delayed: it refused 80 of 7,300 reads in such a run.

**Cost.** While a follower has a queue, large answers get as little as a twentieth of its threads, and the excess is `throttled`.

**Test.** `only_large_answers_that_coincide_with_a_queue_are_limited`, and `test_large_answers_do_not_delay_commits` on real processes.
