# A server acknowledges commits that only a copy of the store has (open)

- **Found by:** a model that reviewed [the proof of a common store](bug-peer-on-copied-store.md).
- **Symptom:** The committer's endpoint moved to a copy. A server of the original acknowledged 31 commits in 10 s, and the original had none.
- **Cause:** Peers prove their store when they connect, and compare heads only in the background. No reply depends on the receiver's own store.
- **Attempts that failed:** Each reply named the first head after the last pause between two swaps, since a swap succeeds in a copy only after such a
  pause. Its receiver passed it on once it had read that head from its own store. That fixed the test below, but the further gets of the head made two
  fault tests fail: `a_step_to_more_reads_than_the_network_carries_is_refused_and_commits_go_on` (a commit p99 of 1.1 and 1.7 s) and
  `a_reader_waits_through_several_failed_successors`. A get after every reply would exceed S3's request rate for the head's key with 400 senders.
- **Same cause:** If the endpoint of another server moves to a copy, that server still forwards its commits to the committer of the original.
- **Test:** `test_commit_is_not_lost_if_committer_is_redirected_to_copy` and `test_server_that_is_redirected_to_copy_does_not_commit_in_original`, which are expected to fail.
