# A stream whose reader closed stdout exited with 0

**Found by** a comparison of the manuals.

**How it showed.** The manual of streams takes exit code 0 for a complete result, but a stream that stopped for a closed stdout had it too.

**Cause.** [The broken pipe of a streamed read](bug-closed-stdout-exits-with-success.md) counted as success.

**Fix.** It exits with 141 and no message, as a program that `SIGPIPE` ends. A script still runs its remaining statements first.

**Cost.** With `pipefail`, `zograph changes | head` fails, as `cat` would.

**Test.** `a_closed_stdout_changes_neither_the_effects_nor_the_exit_code`.
