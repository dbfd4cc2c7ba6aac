# A read fault of all servers moved the role

- **Found by:** a model tester of the [transfer of the role](bug-committer-without-reads-keeps-role.md), which caused it.
- **Symptom:** Gets of `data/` were denied for every server. One write of uncached rows moved the role to a cold cache, and about 90% of the writes of cached rows then failed.
- **Cause:** Before the transfer, the replica proved only that it could read the head.
- **Fix:** It also reads a byte of the branch's checkpoint.
- **What remains:** A fault of all servers that spares checkpoints, or that affects only puts, still moves the role, at most once for each server in 30 s.
- **Cost:** One get for each transfer.
- **Test:** `a_committer_keeps_its_role_if_no_server_can_read_files`.
