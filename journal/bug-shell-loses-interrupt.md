# The shell lost Ctrl-C while it printed a result

**Found by:** a model tester of the clients.

**Symptom:** The remaining statements of the input committed.

**Cause:** Each statement had its own signal listener, which was dropped unread after the output.

**Fix:** One listener lasts for the session and is checked after each statement. An interrupt also discards the input
that was typed ahead.

**Tests:** `crates/zograph-cli/tests/end_to_end/queries/shell.rs`:
`an_interrupt_during_output_discards_the_remaining_input`.
