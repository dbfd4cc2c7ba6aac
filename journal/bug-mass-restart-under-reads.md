# A restart of all servers under reads stalled commits

**Found by.** A tester of progress, after a benchmark with 400 servers had collapsed.

**Symptom.** 100 new servers on three cores got their full load at once. Commits waited up to 21 s, and nearly every server loaded the
branch and read cold blocks.

**Cause.** A server without a roster read for itself as soon as the committer did not answer, and after a restart that is every server.
Their loads saturated the processors, so requests for the roster timed out and forwarded reads failed, and both led to more local
reads. The limit on reads began at 4,000 a second, also after a takeover that congestion had caused.

**Fix.** A missing answer is no permission to read locally. Such a read waits for the successor and its followers: 1 to 2 s for a
committer that refuses connections, about 3 s for a silent one, and 10 s while the server's own head reads queue. That alone still
collapsed under 2,000 reads of four keys a second, more than the cluster could carry: the cold followers fell silent, and 88 servers
loaded the branch. So above 200 reads a second or 16 servers, a server that has known followers for under 30 s, or whose branch exceeds its limit,
refuses what they do not answer. A committer without inherited followers holds the limit at 200 while its cache misses cause a backlog,
and a successor keeps a limit that was refusing reads.

**Cost.** If nobody writes after a committer has died, the first read of a server that has not loaded the branch waits 1 to 3.5 s.
Reads are refused for some seconds after a cold start.

**Test.** `new_servers_under_reads_wait_for_followers_instead_of_loading_the_branch`,
`the_limit_of_a_cold_start_outlasts_its_congestion_and_then_reaches_the_demand`.

**Open.** The change does not fix the stall on real processes, and may worsen it. With 1,300 reads a second, the slowest commit took 6.4, 10.4, 16.1
and 31 s in four runs, against 2.1 and 4.5 s in two runs of a build without it. The runs of 10.4 and 31 s shared the machine with other work, and the builds
differ in other fixes too. Reads were refused for 20 to 30 s. Fewer servers read blocks themselves in three of the runs (9 to 33, against 70 and 100). The
cause is not isolated. `test_commits_continue_after_restart_of_all_servers_under_reads` remains an expected failure.
One later run on eight otherwise idle cores passed: the slowest commit took 2.9 s, and reads were refused for about 9 s.
Two more runs, after [the change for cut-off servers](bug-new-server-cut-off-refuses-reads.md), passed with 1.7 and 2.5 s, and about 10 s of refusals.
One on a busy machine collapsed: 228 of 4,036 commits succeeded. Its build had [a change for resends](bug-retry-storm-after-failover.md), which this load does not make.
On that busy machine, a build without the change collapsed too: 302 of 4,090 succeeded, and all 100 servers read blocks themselves.
The simulator later showed [three causes](bug-probes-of-dead-members-collapse-reads.md).
