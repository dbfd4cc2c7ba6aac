# After a suspension, the shell ran a line that Ctrl-C had cancelled

**Found by** a model tester of the shell's fixes.

**How it showed.** After Ctrl-Z and `fg` at the prompt, Ctrl-C left the typed line, and Enter ran it, in 18 of 20 attempts.

**Cause.** The editor sets its raw mode again before the process has stopped, and the parent shell then sets its own. The fix for [truncated lines](bug-shell-runs-truncated-line.md) left only
canonical mode. So the editor read the text, but Ctrl-C was a signal.

**Fix.** While the editor reads, a resumption also turns off the terminal's signals and echo.

**Test.** `an_interrupt_discards_the_line_after_a_suspension_at_the_prompt`.
