# A closed stdout turned any outcome into exit code 0

- **Found by** a model tester of the clients.
- **Symptom.** `zograph query -f script | head -1` exited with 0 after 2 of 50 statements, and `zograph merge | head -1` with 0 after a conflict. `verify` had the same code.
- **Cause.** Every failed print ended the command, and a broken pipe was reported as success.
- **Fix.** Printing ignores a closed stdout, so the command runs to its end. Only streamed reads stop for it. `token create` fails, because its secret is lost.
- **Cost.** None.
- **Test.** `a_closed_stdout_changes_neither_the_effects_nor_the_exit_code`.
