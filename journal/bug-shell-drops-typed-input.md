# The shell dropped lines and tabs

**Found by:** a model tester of the clients.

**Symptom:** Of several lines in one terminal read, only the first was kept, so a `DELETE` ran without its `WHERE` line.
Tabs vanished too.

**Cause:** Without its `buffer-redux` feature, rustyline discards its read buffer after each line. A tab asked for a
completion.

**Fix:** The feature is on, and a tab inserts itself.

**Cost:** One more dependency, `buffer-redux`.

**Tests:** `crates/zograph-cli/tests/end_to_end/queries/shell.rs`: `every_line_and_tab_of_one_terminal_read_is_kept`.
