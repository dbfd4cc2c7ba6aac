# A test of forwarded streams failed on a busy machine

- **Found by:** a model developer, in a run beside several builds.
- **Symptom:** In `followers_give_the_answers_and_errors_of_local_reads_of_every_kind`, the last cursors of two streams of one query differed.
- **Cause:** The test was wrong. Batches also end by time, and the cursors had the same row count but different checkpoints.
- **Fix:** It compares the header, all 200,000 rows and the last line, instead of 40 bytes of a cursor. Short streams are still compared byte
  for byte.
