# A change of a tag, a pin or the retention took effect twice

- **Found by** model testers of the commit protocol and of the clients.
- **Symptom.** A paused server resumed and set the retention back to 0, after which `gc` deleted history. Others deleted a
  tag that had been created again, or restored a deleted one. No call failed.
- **Cause.** The router repeats every request in the next epoch, and clients copy a request whose server is frozen. Only commits
  left a record of their write ID.
- **Fix.** These calls take a write ID, which the server generates if it is absent. The committer stores it with the request's digest
  and answer in the settings tree, in the transaction of the change, also if the change finds nothing to do. It honours the fence of a status call.
  The write-ID index was not used: a row there without a log entry fails `verify`, and the previous release cannot decode a new variant.
- **Failed attempt.** Leaving `not_found` for a missing pin to the committer wrote an intent for each such request, which an existing test of `gc` caught.
  The receiving server still reads the pin first.
- **Cost.** One row for each change, which never expires. A new peer request, which a committer of the previous release cannot decode.
  Requests of earlier clients without an ID are safe across a takeover, but their copies in a paused server are not.
- **Test.** `crates/zograph/tests/database/outcomes.rs` takes 15 calls through a lost reply and a store error at each of their store requests, and then sends a late copy.
