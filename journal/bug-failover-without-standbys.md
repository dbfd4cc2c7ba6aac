# A failover without standbys takes more than 3 s

- **Status:** [Fixed in the simulator](bug-cold-committer-multiplies-its-work.md), where the cause below proved to be only a part.
- **Found by:** A model tester of progress.
- **How it shows:** With 12 servers on two cores at 800 commits/s, the slowest write after the loss of the committer and both standbys
  took 3.2 and 3.5 s. On a busy machine it took 7.3 s, and writes were `throttled`.
- **Cause:** The successor's cache is empty. Its commit thread is busy for about 3 s with the backlog and its block gets. A profile of
  that time has no function above 8%.
- **Attempts that failed:** [A lower priority of all other threads](bug-cold-committer-replaced.md), and
  [limits on cold evaluations](failover.md), which only shortened the delay.
- **Test:** `test_failover_without_standbys_is_fast`, an expected failure.
