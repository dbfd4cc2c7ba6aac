# Python and MCP asked the write status of a read

- **Found by:** a model tester of the clients.
- **How it showed:** After a lost reply, a transaction that only read detached a backup, or ended in `outcome_unknown` for a token with the read right.
- **Cause:** `execute`, `run_transaction` and their MCP tools always took the path of a write, whose status call is a write itself.
- **Fix:** Statements that cannot write are sent as reads, with `read_only`. MCP parses them. Python looks for the keywords that start a write, and a statement that it misjudged would be refused, not committed.
- **What remains:** Python takes a read for a write if a variable is named like such a keyword, or if it has one beside a block comment.
- **Tests:** `test_only_a_write_asks_its_status_after_a_lost_reply`, `a_tool_asks_no_status_of_statements_that_only_read`.
