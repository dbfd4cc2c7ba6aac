# The command line reported a failure for a write that committed

- **Found by** a model tester of the clients.
- **Symptom.** `zograph load` and `zograph merge` exited with 3, 5 or 6 for writes that had committed or committed later: after a proxy's 504, with a copy in a
  paused server, or when a poll or the request for the receipt failed. `zograph query` gave up on a long job, and MCP's `load` returned a job's ID that no tool could read.
  Token changes were copied to a second server, and could apply twice.
- **Cause.** Commits, loads, merges and queries each had their own retry loop, and all but one dropped the fact that an attempt was undecided.
- **Fix.** A request counts its undecided copies. Every write goes through one routine, which follows a job, and reports a failure only if that count
  is 0 or a status call has fenced the ID. A request without a write ID is sent as one copy, to a server that has just answered.
- **Cost.** After a lost reply, `token`, `compact`, `gc` and `verify` exit with 7 instead of resending. With several servers they take one more round trip.
- **Tests.** `crates/zograph-cli/tests/end_to_end/outcomes.rs` runs each command against scripted replies; `load_returns_the_outcome_of_its_job` covers MCP.
