# The shell's status command asked about the wrong branch

**Found by:** a model tester of the clients.

**Symptom:** After Ctrl-C on another branch, the suggested `zograph status` printed `not committed` for a committed
write.

**Cause:** The command had no `--branch`.

**Fix:** It names the branch, and the message says that it needs the shell's server or store.

**Tests:** `crates/zograph-cli/tests/end_to_end/queries/shell.rs`:
`the_status_command_of_an_interrupted_write_names_its_branch`.
