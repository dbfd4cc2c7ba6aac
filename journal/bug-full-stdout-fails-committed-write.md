# A full disk for the output made a committed write look failed

**Found by** a model tester of the clients.

**How it showed.** `zograph query 'S1; S2' > file` on a full disk committed the first statement, skipped the second, and said that the first had failed. With a closed or full stderr,
`zograph export` panicked at a note and left no manifest.

**Cause.** Only a closed stdout was kept apart from the errors of the command, and notes used `eprintln!`.

**Fix.** Printing a line cannot fail. The command runs to its end, and then reports that it has succeeded but lost its output. A script stops after that statement. Notes ignore a failure of stderr.

**Failed attempt.** Running the rest of the script, as after a closed stdout, would delete rows whose export was just lost, as a model tester pointed out.

**Cost.** None.

**Test.** `a_full_disk_for_the_output_hides_no_effect`.
