# With `TERM=dumb`, the shell ran a truncated statement

**Found by** a model tester of the clients.

**How it showed.** A line of over 4,095 bytes lost its `WHERE`, and the statement wrote every row.

**Cause.** The editor leaves such a terminal in canonical mode, in which Linux drops the end of a long line.

**Fix.** A line of that length is refused there, with the input through the next line that ends with `;`. Ctrl-C, which is a signal in that mode, now
discards an unfinished statement too.

**Cost.** If the long line ended its statement, the next one is discarded as well. The error says so.

**Test.** `a_statement_with_a_line_that_the_terminal_truncates_is_not_run`.
