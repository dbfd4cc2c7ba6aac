# A continuation computed all delivered rows again

- **Found by:** a model tester of progress under load.
- **Symptom:** Behind a limit on the duration of a connection, a long stream never advanced.
- **Cause:** The cursor had only the count and the digest of the delivered rows.
- **Fix:** If each row of a branch depends on one row of its first scan or `UNWIND`, the cursor has a checkpoint: that row, the
  alternative of a choice, the rows before it and the time. The digest covers only the later rows, so the cursor also has the commit's ID.
- **Cost:** A stream in batches also loads the keys of the scanned table. Other plans and earlier cursors still skip by count.
- **Test:** `batches::checkpoints` of `zograph-query`, and `a_continuation_does_not_compute_the_delivered_rows_again`.
- **Expected to fail:** `a_continuation_with_random_values_does_not_compute_the_delivered_rows_again` shows what remains.
