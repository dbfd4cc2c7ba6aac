# The shell ran a truncated statement

**Found by** a model tester of the clients.

**How it showed.** A line of over 4,095 bytes lost its `WHERE`, and the statement wrote every row. That needed `TERM=dumb`, or a paste while another
statement ran.

**Cause.** The editor leaves the terminal in canonical mode between two lines, and a dumb one always. Linux then drops the end of a long line.

**Fix.** The shell leaves that mode for as long as it runs, and reads the lines of a dumb terminal itself. Another model tester found that a suspension brought the mode back, and that
Ctrl-W had become text. The shell leaves the mode after each `SIGCONT`, and erases a word. A third found that `fg` after `bg` sends no signal, so the shell
polls while it is in the background.

**Failed attempt.** Refusing a long line cannot tell where its statement ends. A model tester made that version discard a `BEGIN` and a `:branch`.

**Cost.** A dumb terminal echoes Backspace and Ctrl-U as control characters, although they work.

**Test.** `a_long_line_is_not_truncated_while_a_result_is_printed`, `the_shell_leaves_canonical_mode_again_after_a_suspension`, `a_dumb_terminal_can_erase_and_discard_input`,
`test_shell_leaves_canonical_mode_when_it_returns_from_the_background`.
