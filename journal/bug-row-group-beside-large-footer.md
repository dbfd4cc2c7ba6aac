# A row group could run beside the large footer of another file

**Found by** the developers, when they [reserved footers](bug-footers-and-windows-outside-budget.md).

**How it showed.** A load could exceed its memory for decoding by one large footer or zstd window.

**Cause.** A thread that was alone could take all of that memory. The open input ends only when the threads decode its chunks, so a thread that waited
for it could deadlock.

**Fix.** The readers wait instead of the threads. A large input opens only when the row groups of other files are decoded, and no more of those are
read until it ends. A thread then never gets the bytes of that input.

**Failed attempt.** A waiting Parquet file kept one of the open inputs' slots, so a pipe could not open, and its producer never ended the pipe with the
window. A model tester showed that deadlock. Pipes now open before regular files (`test_parquet_files_do_not_keep_a_pipe_from_opening`).

**What remains.** Text is still decoded beside a large input, because it may come from a pipe that must be drained. One record takes at most 32 times
its length.

**Cost.** Other Parquet files wait while a file with a large footer or window is read; not measured.

**Test.** `row_group_and_footer_of_another_input_stay_within_limit`, `large_input_opens_only_after_the_row_groups_of_others_are_decoded`.
