# Simultaneous forks delayed the commits of their source

**Found by.** A benchmark of forks; a tester of progress showed it on servers.

**Symptom.** 1,500 forks at once through 100 servers on three cores raised the p99 of commits from 0.15 to 2.6 s.

**Cause.** Each process limited its own forks to four, which is 400 at once. The committer paced only the loads of its log, and not
those that it could serve from memory.

**First fix.** The committer of a busy source admitted at most 36 forks a second. That was too few, and commits were still delayed.

**Fix.** Forks cost less, and start as fast as cores are idle. See [fork-pacing.md](fork-pacing.md).

**Tests.** `simultaneous_forks_finish_soon_and_do_not_delay_commits` and `test_simultaneous_forks_do_not_delay_commits`.
