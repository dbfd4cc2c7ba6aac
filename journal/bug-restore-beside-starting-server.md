# A restore beside a starting server succeeded with an empty `main`

**Found by** a model tester of the operator's tools. A server found the store empty, and its put of `heads/main` arrived while a restore copied its objects.
The restore exited with 0, and the store had the server's `main` and the backup's other branches.

**Cause.** A publication skips a head that has neither its old nor its new contents, since a later backup may have replaced it. Nothing checked whose head that was.

**Fix.** A backup reads the destination's `heads/main` before and after it publishes, and fails if another database has it.

**Cost.** Two gets. If the put lands between them, the refused destination keeps the backup's other heads, and must be emptied.

**Test.** `first_backup_fails_if_a_delayed_put_creates_another_database_in_its_destination`.
