# An overload of heavy writes was refused late

**Found by** the benchmark of overload, and reproduced by a model tester of progress.

**How it showed.** Under a sustained overload, writes were refused only after many seconds. On virtual time, of 600 writes of 0.5 s
that arrived at ten times the capacity, 12 committed and 566 were refused after over 3 s.

**Cause.** The queue of first slices recorded a duration only for the evaluations that ended in it, so it shed nothing while all were long.
The queue of long ones admitted whatever just fitted its deadline by thread time, although the queues share the threads.

**Fix.** Both queues record their durations. An evaluation joins a queue only if it has time for three times its estimated wait, and must
get its first slice within 3 s. While its client's long ones fill their queue, it does not wait for that slice at all.
The queue of first slices measures wall time: with thread time, the median refusal on a busy machine still took 3.05 s. A queue forgets its mean when it is empty, so a burst on an idle server is not judged by earlier writes.
In the case above at least 30 commit, and at most a tenth of the refusals take 3 s.

**Cost.** A backlog of over about 6 s of thread time is `throttled`, where up to 15 s waited. Each refused long write can still have used 50 ms.

**Test.** `a_sustained_overload_is_refused_early_and_keeps_half_of_the_commit_rate`.
