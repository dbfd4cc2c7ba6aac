# A sender whose answers were slow did not limit its reads

**Found by** `a_step_to_more_reads_than_the_network_carries_is_refused_and_commits_go_on`, which failed on five of eight seeds once its schedule had changed.

**How it showed.** After a step to more reads than the network carries, commits took up to 1.7 s, and some went through the store.

**Cause.** A sender with under 20 answers a second was taken to have too few reads to cause the queue. But the queue itself lowers that rate, so senders of 120 reads a second began their limit up to 0.9 s late.

**Fix.** A sender that is offered over 40 reads a second is limited too. The test then passed on eight seeds, with a commit p99 of 359 to 542 ms.

**Failed attempt.** Ignoring the undelayed answers from before the queue changed nearly nothing.

**Test.** `a_sender_with_many_reads_and_few_answers_is_limited`.
