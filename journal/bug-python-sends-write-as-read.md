# Python sent a write as a read if its keyword followed a number

**Found by** a model tester who read the client.

**How it showed.** `execute("... < 0x1FSET f.size = 1")` was refused for `read_only`. So were `1.5fSET` and `1e3DSET`.

**Cause.** The search for write keywords took the last letter of the number for the start of a name.

**Fix.** It removes such numbers first, as the server's lexer reads them.

**Cost.** None.

**Test.** `test_keyword_directly_after_a_number_starts_a_write`.

A model tester of the clients found another form: the pattern of a quoted name lacked the lexer's backslash escapes, so a keyword between two such names was hidden. It has them now, and
`test_only_a_write_asks_its_status_after_a_lost_reply` has that statement.
