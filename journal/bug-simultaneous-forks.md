# Simultaneous forks delayed the commits of their source

**Found by.** A benchmark of forks; a tester of progress showed it on servers.

**Symptom.** 1,500 forks at once through 100 servers on three cores raised the p99 of commits from 0.15 to 2.6 s.

**Cause.** Each process limited its own forks to four, which is 400 at once. The committer paced only the loads of its log, and not
those that it could serve from memory.

**Fix.** A fork first asks the committer of its source, which paces forks together with loads while the branch has 8 or more commits a
second.

**Cost.** One more peer call for a fork. A busy branch gives at most 36 forks a second, and 9 while calls to its committer queue.

**Test.** `only_the_committer_of_a_busy_branch_paces_its_forks`.

**Expected to fail.** `test_simultaneous_forks_do_not_delay_commits` shows what remains.
