# The shell committed the statements after a refused `BEGIN`

**Found by** a model tester of the clients.

**How it showed.** In a terminal without bracketed paste, each line of a pasted `BEGIN; ...; COMMIT;` after the first was a commit.

**Cause.** An error ended only the input of its own line.

**Fix.** After `BEGIN` the shell runs no statement until `COMMIT`, `ROLLBACK` or Ctrl-C. Another model tester ended a block with `COMMIT AND CHAIN`, and with a `COMMIT` whose
missing semicolon joined it to the next `BEGIN`. So only a statement with no further word ends one. A third hid `BEGIN` behind invalid text, so the last line of a
failed statement, and the input that an error discards, can start a block too.

**Alternative.** Discarding the unread input would miss the part of a long paste that has not arrived.

**Cost.** None.

**Test.** `no_statement_between_begin_and_commit_is_run`.
