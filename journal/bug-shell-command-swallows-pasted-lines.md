# A pasted shell command took the following lines as its argument

**Found by:** a model tester of the clients.

**Symptom:** A pasted block that began with `:parameter` became that parameter's value, and its statements did not run.

**Cause:** Any input that started with `:` was one command.

**Fix:** A command ends with its line, wherever it is in the block.

**Tests:** `crates/zograph-cli/tests/end_to_end/queries/shell.rs`: `a_pasted_command_ends_with_its_line`.
