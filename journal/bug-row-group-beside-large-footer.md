# A row group can run beside the large footer of another file (open)

- **Found by:** the developers, when they [reserved footers](bug-footers-and-windows-outside-budget.md).
- **Symptom:** A load can exceed its memory for decoding by one large footer or zstd window.
- **Cause:** A thread that is alone may take all of that memory. The open input ends only when the threads decode its chunks, so a thread
  that waited for it could deadlock.
- **Possible fix, not tried:** Finish the chunks of all other inputs before a large one opens, and read no others until it ends.
- **Test:** `row_group_and_footer_of_another_input_stay_within_limit`, an expected failure.
