# A resent import created a file that was deleted between its jobs

**Found by** a model tester of imports.

**How it showed.** After a first job had failed with `store_denied`, one commit deleted an existing and an absent file. The resend skipped only the
first.

**Cause.** The log listed absent files only while a job was open or about to be restarted, but any failed job can be resent.

**Fix.** The log lists them always.

**Cost.** The path of each absent file that a `delete` names stays in the log.

**Test.** `a_resent_import_skips_an_absent_file_that_was_deleted_while_no_job_was_open`.
