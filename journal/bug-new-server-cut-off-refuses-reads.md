# A new server that was cut off refused reads for 10 s

- **Found by:** A model reviewer of the fix for [a restart of all servers](bug-mass-restart-under-reads.md).
- **How it showed:** On a branch with over 16 servers, a server that lost its peers in its first 30 s answered `throttled` instead of
  reading for itself after about 3 s.
- **Cause:** It took every silence of the followers for their overload.
- **Fix:** If the committer is unreachable too, in one epoch, and the server's own gets do not queue, the server is cut off, and the
  usual threshold for local reads applies.
- **Cost:** None measured.
- **Test:** `a_new_server_of_a_busy_branch_that_is_cut_off_reads_locally`.
